"""Ranks films for MovieLens users, from Parquet files, and compares the held-out AUC with PyTorch's.

python examples/movielens/train.py [TENSORBOARD_FOLDER]
"""

import json
import sys
import tempfile
from pathlib import Path

import ratings
from ratings import GENRE_BUCKETS, HIDDEN, MOVIES, USERS, WIDTH

import stepwise as sw

TOWERS = 4
TOLERANCE = 0.005
COLUMNS = {
    "user": "int64",
    "movie": "int64",
    "genres": sw.data.bag(sw.data.hashed(GENRE_BUCKETS)),
    "liked": "float32",
}


class Ranker:
    """A small network over the user, the film and its genres."""

    def __init__(self, g: sw.Graph) -> None:
        def rows(seed: int) -> sw.init.Initializer:
            return sw.init.normal(std=ratings.INITIAL_STD, seed=seed)

        self.users = sw.nn.Embedding(g, "users", USERS, WIDTH, shards=2, init=rows(1))
        self.movies = sw.nn.Embedding(g, "movies", MOVIES, WIDTH, shards=2, init=rows(2))
        self.genres = sw.nn.EmbeddingBag(g, "genres", GENRE_BUCKETS, WIDTH, mode="mean", init=rows(3))
        self.hidden = sw.nn.Linear(g, "hidden", 4 * WIDTH, HIDDEN)
        self.output = sw.nn.Linear(g, "output", HIDDEN, 1)

    def __call__(self, data: sw.data.Dataset) -> tuple[sw.Tensor, sw.Tensor]:
        """The logits and labels of the examples that one tower reads."""
        batch = data.batch()
        user, movie = self.users(batch["user"]), self.movies(batch["movie"])
        x = sw.concatenate([user, movie, user * movie, self.genres(*batch["genres"])], axis=1)
        return self.output(sw.nn.relu(self.hidden(x)))[:, 0], batch["liked"]


def held_out_auc(folder: Path, logdir: str | None) -> float:
    g = sw.Graph()
    model = Ranker(g)
    train = sw.data.parquet(
        g, "train", folder / "train", COLUMNS, ratings.BATCH, seed=1, epochs=ratings.EPOCHS
    )
    test = sw.data.parquet(g, "test", folder / "test", COLUMNS, 4096)

    loss = sw.nn.sigmoid_cross_entropy(*sw.replicate(lambda: model(train), TOWERS)()).mean()
    update = sw.optim.Adagrad(ratings.RATE, ratings.INITIAL_ACCUMULATOR).minimize(loss)
    logits, labels = sw.replicate(lambda: model(test), TOWERS)()

    with sw.local(2, TOWERS, machines=2, read_roots=folder) as cluster, cluster.session("films") as session:
        sw.fit(session.compile({"loss": loss}, update), train, logdir=logdir)
        score = session.compile({"logits": logits, "labels": labels})
        return sw.evaluate(score, test, [sw.metrics.AUC()], logdir=logdir)["auc"]


def main(logdir: str | None = None) -> None:
    with tempfile.TemporaryDirectory() as folder:
        ratings.write(Path(folder))
        auc = held_out_auc(Path(folder), logdir)
    reference = json.loads(Path(__file__).with_name("reference.json").read_text())["auc"]
    print(f"The held-out AUC is {auc:.4f}, and PyTorch's is {reference:.4f}.")
    if not abs(auc - reference) <= TOLERANCE:
        sys.exit(f"They differ by over {TOLERANCE}.")


if __name__ == "__main__":
    main(*sys.argv[1:])
