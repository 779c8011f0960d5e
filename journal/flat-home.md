# A home runs calls in batches
