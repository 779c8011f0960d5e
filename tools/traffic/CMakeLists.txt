# The workloads, and how their answers are checked and judged. Nothing here reads a clock, or starts
# a thread or a process, so that the benchmark and the simulator can both run it.
roamtree_layer(traffic USES roamtree_check roamtree_tree absl::flat_hash_map Boost::headers absl::btree)
