"""Which copies of each record are needed, which exist, and the steps from one to the other."""
