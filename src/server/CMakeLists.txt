roamtree_layer(server USES roamtree_control
               TEST_USES roamtree_admin roamtree_simulated_disk roamtree_world)
