roamtree_layer(home SUBFOLDERS atomic marks move stream time upkeep
               USES roamtree_balance roamtree_group roamtree_replica WITHOUT client)
