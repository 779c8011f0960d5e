roamtree_layer(control USES roamtree_home TEST_USES roamtree_world)
