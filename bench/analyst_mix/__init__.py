"""The analyst mix: many clients draw queries from templates while the ledger takes writes."""
