"""The training loop: `fit` sets up a `loop`, which `batches` feeds, `saves` protects and `display` shows."""
