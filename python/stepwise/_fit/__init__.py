"""The training loop: `loop` drives it, `batches` feeds it, and `saves` keeps checkpoints coming."""
