# Packed products and fused layers

## The problem

Large products fell behind oneDNN, and tall ones ran at half its rate. A transformer spent most of its time in passes over memory, and trained at 0.31 of PyTorch's rate.
All times here are rough: the box, an AMD EPYC, was shared.

## Packing

A block of the right factor is packed into panels that fill half the second-level cache, and a tile runs a whole leaf of the summed axis, so the output is written once and no bit changes.
GFLOP/s on one core for `a·b`, `a·bᵀ` and `aᵀ·b`, each the best of at least six calls, in one turn of each build. The most that any shape reached was 214, and 107 with AVX2.

| m×k×n | Before | After | oneDNN, `a·bᵀ` | AVX2 before | AVX2 after |
|---|---|---|---|---|---|
| 512×3456×512 | 156, 158, 163 | 130, 190, 168 | 175 | 78, 72, 66 | 99, 100, 86 |
| 256×3456×512 | 161, 142, 145 | 185, 192, 164 | 184 | 80, 43, 67 | 99, 100, 86 |
| 3456×256×512 | 136, 143, 131 | 204, 207, 205 | | 76, 77, 66 | 103, 101, 102 |
| 8192×512×128 | 89, 74, 116 | 188, 175, 172 | 130 | 70, 65, 56 | 92, 98, 97 |
| 1000×1000×1000 | 191, 188, 185 | 207, 203, 174 | | 99, 97, 102 | 107, 106, 89 |
| 32×1024×1024 | 118, 185, 123 | 152, 154, 138 | | 45, 80, 49 | 82, 83, 75 |

A transposed left factor is packed again for each block of columns, which probably explains the lower third figures.

## Fusing

Attention, layer norm and GELU are one operation each, and one more for their gradients. So are softmax's gradient and that of a matrix which a stack was multiplied by.
Each states its definition in ordinary operations, and its kernel keeps those bits. That rules out an online softmax and a cheaper `erf`. In return the definition is the test, gives second gradients,
and is what a whole sharded table gets. Three steps of Adam on two transformer layers left every variable with the bits that it had before.
Three things can still differ: the sign of a zero, the order of a gradient's terms where GELU's input has another use, and the order of the sum for an input that is broadcast.

| Nanoseconds for each score or element | 64 × 50 positions, 64 wide | 16 × 256, 256 wide |
|---|---|---|
| Attention, and its gradient | 2.4, 3.7 | 1.9, 4.4 |
| Their products alone, at 214 GFLOP/s | 0.6, 1.5 | 1.2, 3.0 |
| Layer norm, and its gradient | 0.26, 0.68 | 0.23, 1.2 |
| GELU, and its gradient | 0.74, 1.0 | 0.89, 1.2 |

Each fusion's own gain was not timed, but for the sum over a stack: 592 µs against 649 at the smaller size, and 14.2 ms against 12.7 at the larger. It stays because it stores no product for each example.

## Against PyTorch

Examples a second on 8 cores, in turns, in runs of 3 to 4 s that include our first steps. Before towers were woken on different cores, `sequence` made 8,100 to 10,600.

| | Ours | `tools/peers/pytorch_sequence.py` |
|---|---|---|
| `sequence` | 13,837, 12,058, 12,572 | 3,953, 3,758, 4,172 |
| `long_sequence` | 117, 113, 134 | 124, 140, 126 |

So `long_sequence` misses twice PyTorch's rate. Its step takes 1.2 s, where its products should take 0.5 s. We have not found where the rest goes.

The first row flatters us. One PyTorch replica alone makes 1,951 examples a second, so its threads hold each other up, and processes might reach 15,000.
With one replica, `torch.compile` over MKL made 1,321, and it could not compile the oneDNN layers.

## What did not work

- Packing products that fit the second-level cache lost: 845×16×64 fell from 175 to 135. They are still read where they lie.
- The main job's products were left alone. Hot, they run at 130 to 200 GFLOP/s and their sum over 8 towers at 183, so the tiles cannot give much more.
- Padding attention's mask to whole vectors gained nothing that could be told from noise.
- GELU takes about twice what its instructions suggest, probably because each vector is one long chain. Skipping the masked half of causal attention was not tried.
