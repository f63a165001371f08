"""Sessions: what they all do (`base`, `step`), and the two kinds (`remote`, `serial`)."""
