# Bindings
