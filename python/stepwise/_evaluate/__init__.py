"""`sw.evaluate`, and the measures that it takes."""
