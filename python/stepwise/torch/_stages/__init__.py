"""`sw.torch.stage`: modules that PyTorch itself runs on the workers."""
