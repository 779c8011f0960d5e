# It runs hardly any of the server's code, so a sanitizer would only make it slow.
if(ROAMTREE_TESTS AND NOT ROAMTREE_SANITIZE)
  roamtree_layer(model USES roamtree_backup TEST_SHARDS 4)
endif()
