roamtree_layer(client USES absl::strings roamtree_balance roamtree_walk)
