roamtree_layer(balance USES roamtree_routing)
