# A variable that is declared again as frozen still trains

**Still open.** (wrong answer) Declaring a variable again in one graph with another `trainable`, as a notebook's cell may, changes nothing and gives no warning. Begin again with a new `sw.Graph()`.

**Found by** the independent test pass on clients, at `dd8ab6c7`. No fix has been tried.

**How it showed.** One step of SGD changed a table that had last been declared with `trainable=False`.

**Cause.** `Graph.variable` compares the shape, the type, the shards and the initializer, but not `trainable`.

**Test.** Those marked with this name in `tests/open_bugs/test_clients.py`.
