roamtree_layer(replica USES roamtree_net roamtree_raft roamtree_store roamtree_tree
               WITHOUT routing walk balance client TEST_USES roamtree_simulated_disk)
