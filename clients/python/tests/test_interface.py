"""Bad input gets a clear error, and the type hints describe the module as it is."""

import ast
import inspect
import pickle
from pathlib import Path

import forkwood
import pytest
from cluster import PATIENT, REPOSITORY, command
from forkwood import InvalidArgumentError, _errors, _native

MODULUS = 0x30644E72E131A029B85045B68181585D2833E84879B9709143E1F593F0000001


def test_fields_of_every_size_come_back_as_they_went(client):
    values = [0, MODULUS - 1, *(2**bits + step for bits in range(254) for step in (-1, 0))]
    fork = client.fork()
    fork.write({"public_data": enumerate(values, 1000)})
    assert fork.values("public_data", range(1000, 1000 + len(values))) == values


def test_a_view_tells_keys_apart_that_come_and_go_at_one_address(client):
    view, numbers = client.view(), range(1, 500)
    for number in numbers:
        view.put("public_data", 2**200 + number, number)
    assert [view.get("public_data", 2**200 + number) for number in numbers] == list(numbers)
    assert view.values("public_data", [2**200 + number for number in numbers]) == list(numbers)


def test_bad_arguments_change_nothing(client):
    view = client.view()
    for error, says, call in [
        (InvalidArgumentError, "outside the field", lambda: view.append("notes", MODULUS)),
        (InvalidArgumentError, "negative", lambda: view.put("public_data", 1000, -1)),
        (InvalidArgumentError, "256 bits", lambda: view.write({"notes": [1, 10**5000]})),
        (InvalidArgumentError, "nullifiers", lambda: view.get("nulifiers", 1)),
        (InvalidArgumentError, "2 parts", lambda: view.write({"public_data": [(1, 2, 3)]})),
        (InvalidArgumentError, "-1 is not from 0", lambda: client.fork(-1)),
        (InvalidArgumentError, "hex digits", lambda: client.view("tip")),
        (InvalidArgumentError, "not both", lambda: client.events(cursor=1, after_block=1)),
        (InvalidArgumentError, "lack the tree", lambda: client.view(view.base._replace(trees={}))),
        (TypeError, "an int, not str", lambda: view.append("notes", "0x1")),
        (TypeError, "an int, not float", lambda: view.append("notes", 1.0)),
        (TypeError, "a list, not bytes", lambda: view.write({"notes": bytes(32)})),
        (TypeError, "a pair", lambda: view.write({"public_data": [1000]})),
        (TypeError, "bytes", lambda: view.commit("text")),
        (TypeError, "callable", lambda: view.dry_run(print, [])),
        (TypeError, "async for", lambda: anext(client.tips())),
        (forkwood.NoCheckpointError, "checkpoint", view.revert),
    ]:
        with pytest.raises(error, match=says):
            call()
    assert view.commit().trees == view.base.trees


def test_an_interrupt_while_a_list_is_inspected_reaches_the_caller(client):
    class Interrupted(set):
        @property
        def __class__(self):
            raise KeyboardInterrupt

    fork = client.fork()
    with pytest.raises(KeyboardInterrupt):
        fork.write({"notes": Interrupted([1])})
    assert fork.roots() == fork.base.trees


def test_a_closed_fork_says_so(client):
    for opened in client.fork(), client.view():
        with opened:
            pass
        opened.close()
        with pytest.raises(forkwood.ForkNotFoundError, match="closed"):
            opened.checkpoint()


@pytest.mark.parametrize(
    "settings, says",
    [
        ({}, "servers"),
        ({"config": "missing.toml"}, "missing.toml"),
        ({"retry": 5}, "unknown field `retry`"),
        ({"retry_ms": "long"}, "retry_ms: invalid type"),
    ],
)
def test_bad_settings_are_named(settings, says):
    with pytest.raises(InvalidArgumentError, match=says):
        forkwood.connect(**settings)


def test_a_reader_connects_with_no_file_and_cannot_commit(cluster, client):
    command("issue", "client", "eve", "--role", "reader", "--dir", cluster.directory)
    home = cluster.directory / "clients/eve"
    tls = {"ca": home / "ca.pem", "cert": home / "eve.pem", "key": home / "eve.key"}
    fork = forkwood.connect(servers=[client.servers[1]], tls=tls, **PATIENT).fork()
    with pytest.raises(forkwood.PermissionDeniedError):
        fork.commit()


def test_each_code_in_the_table_of_failures_has_a_class():
    """What the table says to do is the Rust client's work, and its own test holds it to that."""
    table = (REPOSITORY / "crates/client/tests/failure-rules.txt").read_text()
    failures = {line.split()[0] for line in table.splitlines() if not line.startswith("#")}
    codes = failures - {"sent_on", "distrusted", "down", "not_sent", "cut"}
    assert codes == {kind.code for kind in forkwood.ForkwoodError.__subclasses__()}
    for code in codes:
        error = pickle.loads(pickle.dumps(_errors.error_of(code, "why")))
        assert (error.code, str(error)) == (code, "why")
        assert type(error).__name__ in forkwood.__all__


def test_the_hints_have_the_names_and_parameters_of_the_module():
    def compare(stub, real):
        named = [it for it in stub.body if isinstance(it, ast.ClassDef | ast.FunctionDef)]
        public = [it for it in named if it.name[0] != "_"]
        assert {it.name for it in public} == {name for name in vars(real) if name[0] != "_"}
        for node in public:
            member = getattr(real, node.name)
            if isinstance(node, ast.ClassDef):
                compare(node, member)
            elif callable(member):
                hinted = [it.arg for it in ast.walk(node.args) if isinstance(it, ast.arg)]
                assert hinted == list(inspect.signature(member).parameters), node.name

    compare(ast.parse(Path(_native.__file__).with_name("_native.pyi").read_text()), _native)
