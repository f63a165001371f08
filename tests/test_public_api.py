"""Every public name has a docstring and type hints, and every public class a repr of its own."""

import inspect
import subprocess
import sys
from pathlib import Path

import pytest

import stepwise as sw


def is_ours(function):
    """Not inherited from Python, nor generated for a dataclass."""
    return Path(inspect.unwrap(function).__code__.co_filename).is_relative_to(Path(sw.__file__).parent)


def public(module, prefix):
    for name in module.__all__:
        value = getattr(module, name)
        if inspect.ismodule(value):
            yield from public(value, f"{prefix}.{name}")
        elif inspect.isclass(value) or inspect.isfunction(value):
            yield f"{prefix}.{name}", value


def members(cls):
    """Its methods and properties, as the class in its ancestry that defines them has them."""
    for name in dir(cls):
        member = inspect.getattr_static(cls, name)
        function = getattr(member, "fget", None) or getattr(member, "__func__", member)
        is_public = not name.startswith("_") or name.endswith("__")
        if is_public and inspect.isfunction(function) and is_ours(function):
            yield name, function


NAMES = dict([*public(sw, "sw"), *public(sw.onnx, "sw.onnx"), *public(sw.torch, "sw.torch")])
CLASSES = {name: value for name, value in NAMES.items() if inspect.isclass(value)}
FUNCTIONS = {name: value for name, value in NAMES.items() if name not in CLASSES}
METHODS = {f"{owner}.{name}": function for owner, cls in CLASSES.items() for name, function in members(cls)}


def test_the_package_lists_all_that_it_offers():
    offered = {
        name for name, value in vars(sw).items() if not name.startswith("_") and not inspect.ismodule(value)
    }
    assert offered - set(sw.__all__) == set()
    assert {"sw.fit", "sw.nn.relu", "sw.onnx.load"} <= FUNCTIONS.keys()
    assert {"sw.Session.compile", "sw.CompiledStep.tasks"} <= METHODS.keys()


def test_everything_has_a_docstring():
    missing = [name for name, value in NAMES.items() if not value.__doc__]
    # A method may inherit its docstring, and Python defines what the special ones mean.
    missing += [name for name, it in METHODS.items() if not name.endswith("__") and not documented(name, it)]
    assert missing == []


def documented(name, function):
    owner, _, method = name.rpartition(".")
    return function.__doc__ or inspect.getdoc(getattr(CLASSES[owner], method))


def test_everything_has_type_hints():
    missing = []
    for name, function in (FUNCTIONS | METHODS).items():
        signature = inspect.signature(function)
        bare = [it.name for it in signature.parameters.values() if it.annotation is it.empty]
        bare += ["return"] if signature.return_annotation is signature.empty else []
        missing += [f"{name}: {word}" for word in bare if word not in ("self", "cls")]
    assert missing == []


def test_every_class_has_a_repr():
    assert [name for name, cls in CLASSES.items() if cls.__repr__ is object.__repr__] == []


def mypy(module, *arguments, folder):
    done = subprocess.run(
        [sys.executable, "-m", module, *arguments], cwd=folder, capture_output=True, text=True
    )
    return done.stdout + done.stderr


def test_the_stub_matches_the_extension_module(tmp_path):
    stub = Path(sw.__file__).with_name("_core.pyi")
    (tmp_path / "mypy.ini").write_text(f"[mypy]\nmypy_path = {stub.parents[1]}\nignore_errors = True\n")
    said = mypy("mypy.stubtest", "--mypy-config-file=mypy.ini", "stepwise._core", folder=tmp_path)
    assert said.startswith("Success"), said


@pytest.mark.parametrize(
    ("use", "verdict"), [("step.run().step + 1", "Success"), ("step.run(key=3)", "arg-type")]
)
def test_a_type_checker_sees_the_hints(tmp_path, use, verdict):
    setup = "import stepwise as sw\nstep = sw.serial().compile(sw.exp(sw.Graph().variable('v', 3)).sum())"
    assert verdict in mypy(
        "mypy", "--strict", "--follow-imports=silent", "-c", f"{setup}\n{use}", folder=tmp_path
    )
