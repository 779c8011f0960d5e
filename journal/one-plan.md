# One plan

Each server runs one pure function on its own ranges, in place of five parts that started moves against each other.
Its objective is time, priced by how short of it each server is: operations, packets, and scans that cross a boundary.
A plan is carried out only once it would have paid for itself, in traffic that it did not see when it was drawn.
Callers state how many calls wait behind each one that they send, so a saturated home knows how far to spread.
The planner only tells servers of each other's loads. It still evens out disk use, and repairs.
