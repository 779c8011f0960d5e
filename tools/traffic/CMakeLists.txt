# The workloads, and how their answers are checked and judged. Nothing here reads a clock, or starts
# a thread or a process, so that the benchmark and the simulator can both run it.
roamtree_layer(traffic USES roamtree_check Boost::headers absl::btree)
