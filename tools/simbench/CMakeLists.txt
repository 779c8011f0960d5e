roamtree_layer(simbench USES roamtree_sim roamtree_traffic)
roamtree_program(roamtree-simbench simbench)
