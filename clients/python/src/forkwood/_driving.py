"""The coroutines that the native module hands out. They hold no rule of any call."""

import asyncio
import inspect
import itertools
from collections.abc import AsyncIterator, Callable, Coroutine, Generator, Iterator
from typing import Any, Protocol, TypeVar, cast
from weakref import WeakKeyDictionary

from ._errors import InvalidArgumentError

_T = TypeVar("_T")


class Doorbell(Protocol):
    def fileno(self) -> int: ...
    def take_tickets(self) -> list[int]: ...


class Pending(Protocol):
    def poll(self, doorbell: Doorbell, ticket: int) -> tuple[object] | None: ...
    def cancel(self) -> None: ...
    def new_doorbell(self) -> Doorbell: ...


class Sleepers:
    """The calls that wait on one event loop, by their tickets."""

    def __init__(self, doorbell: Doorbell) -> None:
        self.doorbell = doorbell
        self.futures: dict[int, asyncio.Future[None]] = {}

    def wake(self) -> None:
        for ticket in self.doorbell.take_tickets():
            future = self.futures.get(ticket)
            if future is not None and not future.done():
                future.set_result(None)


_sleepers: WeakKeyDictionary[asyncio.AbstractEventLoop, Sleepers] = WeakKeyDictionary()
_tickets = itertools.count()


async def ready(value: object) -> object:
    return value


async def drive(call: Pending) -> object:
    loop, ticket = asyncio.get_running_loop(), next(_tickets)
    sleepers = _sleepers.get(loop)
    if sleepers is None:
        sleepers = _sleepers[loop] = Sleepers(call.new_doorbell())
        loop.add_reader(sleepers.doorbell.fileno(), sleepers.wake)
    try:
        while (result := call.poll(sleepers.doorbell, ticket)) is None:
            sleepers.futures[ticket] = loop.create_future()
            await sleepers.futures[ticket]
        return result[0]
    finally:
        sleepers.futures.pop(ticket, None)
        # A traceback would keep it alive, and with it the lock of its stream.
        call.cancel()


class Driven(Coroutine[Any, Any, object]):
    """`drive`, which also ends its call if it is cancelled before its first step."""

    def __init__(self, call: Pending) -> None:
        self._call, self._steps = call, drive(call)

    def __await__(self) -> Generator[Any, None, object]:
        return self._steps.__await__()

    def send(self, value: Any) -> Any:
        return self._steps.send(value)

    def throw(self, *exception: Any) -> Any:
        self._call.cancel()
        return self._steps.throw(*exception)

    def close(self) -> None:
        self._call.cancel()
        self._steps.close()


Execute = Callable[[Any, object], Any]


def dry_run(turns: Any, listed: list[object], execute: Execute, is_async: bool) -> object:
    check(execute, is_async)

    async def run() -> object:
        await run_passes(turns, listed, execute, is_async)
        return turns.is_complete

    if is_async:
        return run()
    run_blocking(run())
    return turns.is_complete


def dry_run_in_parts(turns: Any, listed: list[object], execute: Execute, is_async: bool) -> object:
    check(execute, is_async)
    return (AsyncParts if is_async else BlockingParts)(Parts(turns, listed, execute, is_async))


class Parts:
    """Ends only after the last transaction. A generator would also end after any exception."""

    def __init__(self, turns: Any, listed: list[object], execute: Execute, is_async: bool) -> None:
        self._run: tuple[Any, list[object], Execute, bool] | None
        self._run = turns, listed, execute, is_async

    async def take(self) -> list[object]:
        """The next part, which is empty at the end."""
        run, self._run = self._run, None
        if run is None:
            raise InvalidArgumentError(
                "the wait for an earlier part has not ended well; call `dry_run_in_parts` again, "
                "with the transactions that are left"
            )
        await run_passes(*run)
        self._run = turns, listed, _, _ = run
        return listed[slice(*turns.span)]


class AsyncParts(AsyncIterator[list[object]]):
    def __init__(self, parts: Parts) -> None:
        self._parts = parts

    async def __anext__(self) -> list[object]:
        if part := await self._parts.take():
            return part
        raise StopAsyncIteration


class BlockingParts(Iterator[list[object]]):
    def __init__(self, parts: Parts) -> None:
        self._parts = parts

    def __next__(self) -> list[object]:
        if part := run_blocking(self._parts.take()):
            return part
        raise StopIteration


def check(execute: Execute, is_async: bool) -> None:
    if not is_async and inspect.iscoroutinefunction(execute):
        raise TypeError("an `async def` needs a view from `connect_async`")


def run_blocking(steps: Coroutine[Any, Any, _T]) -> _T:
    try:
        steps.send(None)
    except StopIteration as end:
        return cast(_T, end.value)
    raise AssertionError("it awaits nothing, so one step takes it to its end")


async def run_passes(turns: Any, listed: list[object], execute: Execute, is_async: bool) -> None:
    """Executes a span of the transactions on each scratch view that `turns` gives."""
    while scratch := await turns() if is_async else turns():
        with scratch:
            for transaction in listed[slice(*turns.span)]:
                try:
                    result = execute(scratch, transaction)
                    if is_async:
                        await result
                except Exception:
                    # It has read made-up values. The real run meets any true failure again.
                    pass
                scratch.revert_to(0)
