if(NOT TARGET roamtree_sim)
  return()
endif()

roamtree_layer(simbench USES roamtree_sim roamtree_traffic TEST_SHARDS 6)
roamtree_program(roamtree-simbench simbench)
