# The fixes of 0.8.0
