# A fair PyTorch to compare with
