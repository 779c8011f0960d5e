roamtree_layer(group USES roamtree_walk)
