"""Sessions: what they all do (`base`, `step`, `built`), and the two kinds (`remote`, `serial`)."""
