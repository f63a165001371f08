"""A check of recorded client traffic against the promises, written from the documents alone."""
