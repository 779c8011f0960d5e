roamtree_layer(routing USES roamtree_net roamtree_tree)
