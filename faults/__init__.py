"""Records what clients see while nodes fail, and checks the record. See docs/guarantees.md."""
