# Flat calls on the fleet

## The question

On one machine, flat calls bear about 1.5 times what 0.8.0 bears, and batches there are small. Only the fleet can say what 120 servers and 400 clients bear with them,
which loops fill first, and whether openings, cold starts and appends still fail. The run is of ac558ced, beside 9b24df91 and the floor on the same machines.
