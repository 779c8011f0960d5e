roamtree_layer(walk USES roamtree_routing)
