"""The package gives the answers of Aztec's world state, in the cases of `forkwood run`."""

import asyncio
import gzip
import inspect
import json
import re

import forkwood
import pytest
from cluster import PATIENT, REPOSITORY
from forkwood import ForkNotFoundError, ForkwoodError, InvalidArgumentError

CASES = sorted((REPOSITORY / "crates/forkwood/tests/cases").glob("*.jsonl*"))
assert len(CASES) >= 14


def unpadded(items):
    """A script's empty items are always padding, so it leaves out those that a map would skip."""
    if isinstance(items, dict):
        return {tree: unpadded(of_tree) for tree, of_tree in items.items()}
    return [item for item in items if item != [0, 0]] if isinstance(items, list) else items


def with_ints(value, is_field=False):
    match value:
        case str() if re.fullmatch("0x[0-9a-fA-F]{1,64}", value):
            return int(value, 16)
        case int() if is_field:
            # A script's field of the wrong type stays one.
            return str(value)
        case list():
            return [with_ints(it, is_field) for it in value]
        case dict():
            return {name: with_ints(it, is_field or name == "leaves") for name, it in value.items()}
    return value


def place(header):
    return {"block": header.number, "height": header.height}


class Script:
    def __init__(self, client, opener, wait):
        self.client, self.open, self.wait = client, getattr(client, opener), wait
        self.forks = {}

    def answer(self, line):
        try:
            return self.run(line)
        except ForkwoodError as error:
            return {"error": error.code}
        except TypeError:
            return {"error": "invalid_argument"}

    def run(self, line):
        client, wait, tree = self.client, self.wait, line.get("tree")
        match line:
            case {"op": "fork", "name": name} if name and name not in self.forks:
                self.forks[name] = wait(self.open(line.get("block")))
                return {"base": self.forks[name].base.number}
            case {"op": "write", "leaves": items}:
                wait(self.fork(line).write(unpadded(items)))
            case {"op": "insert", "witness": "sequential", "leaves": items}:
                made = wait(self.fork(line).insert_sequential(tree, unpadded(items)))
                return {name: self.witnesses(tree, it) for name, it in made._asdict().items()}
            case {"op": "insert", "witness": "batch", "leaves": items, "subtree_height": height}:
                made = wait(self.fork(line).insert_batch(tree, items, height, unchecked=True))
                is_map = client.genesis.trees[tree].kind == "indexed_map"
                return made._asdict() | {
                    "low_leaves": self.witnesses(tree, made.low_leaves),
                    "sorted_leaves": [list(it) if is_map else it[0] for it in made.sorted_leaves],
                }
            case {"op": "roots"}:
                roots = wait(self.reader(line).roots())
                return {"trees": {name: state._asdict() for name, state in roots.items()}}
            case {"op": "leaf", "index": index}:
                leaf = wait(self.reader(line).leaf(tree, index))
                return {"leaf": leaf and self.leaf(tree, leaf)}
            case {"op": "path", "index": index}:
                return {"path": wait(self.reader(line).path(tree, index))}
            case {"op": "low_leaf", "key": key}:
                return wait(self.reader(line).low_leaf(tree, key))._asdict()
            case {"op": "find", "values": values}:
                return {"indices": wait(self.reader(line).find(tree, values, line.get("from", 0)))}
            case {"op": "leaf_block", "block": _, "indices": indices}:
                return {"blocks": wait(self.reader(line).leaf_blocks(tree, indices))}
            case {"op": "checkpoint" | "revert" | "keep" as op}:
                return {"depth": wait(getattr(self.fork(line), op)())}
            case {"op": "commit"}:
                block = wait(self.fork(line).commit())
                del self.forks[line["fork"]]
                return place(block)
            case {"op": "close"}:
                wait(self.fork(line).close())
                del self.forks[line["fork"]]
            case {"op": "tip"}:
                return place(wait(client.tip()))
            case {"op": "rewind", "from": tip, "to": to}:
                return place(wait(client.rewind(tip, to)))
            case {"op": "finalize", "block": block}:
                wait(client.finalize(block))
            case _:
                raise InvalidArgumentError("the line is malformed")
        return {}

    def witnesses(self, tree, witnesses):
        return [it._asdict() | {"leaf": self.leaf(tree, it.leaf)} for it in witnesses]

    def leaf(self, tree, leaf):
        match self.client.genesis.trees[tree].kind:
            case "append_only":
                return {"value": leaf.key}
            case "indexed_set":
                return {name: it for name, it in leaf._asdict().items() if name != "value"}
        return leaf._asdict()

    def fork(self, line):
        if "fork" not in line:
            raise InvalidArgumentError("it names no fork")
        if line["fork"] not in self.forks:
            raise ForkNotFoundError("no live fork has that name")
        return self.forks[line["fork"]]

    def reader(self, line):
        if "block" not in line:
            return self.fork(line)
        if "fork" in line:
            raise InvalidArgumentError("it names a fork and a block")
        return self.client.at(line["block"])


@pytest.mark.parametrize("connect, opener", [("connect", "fork"), ("connect_async", "view")])
@pytest.mark.parametrize("case", CASES, ids=lambda path: path.name)
def test_case(cluster, case, connect, opener):
    with asyncio.Runner() as runner, (gzip.open if case.suffix == ".gz" else open)(case) as lines:

        def wait(result):
            return runner.run(result) if inspect.isawaitable(result) else result

        script = Script(wait(getattr(forkwood, connect)(cluster.config, **PATIENT)), opener, wait)
        for number, text in enumerate(lines, 1):
            line = with_ints(json.loads(text))
            assert script.answer(line) == line["expect"], f"line {number}: {text[:300]}"
