"""Large feeds, fetches and reads, moves and fused training, under one short fault after another."""
