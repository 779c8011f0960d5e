roamtree_layer(home SUBFOLDERS atomic move USES roamtree_balance roamtree_group roamtree_replica)
