"""What Python adds to a call: the GIL, signals, cancellation, event loops and child processes."""

import asyncio
import gc
import os
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import forkwood
import pytest
from cluster import PATIENT


def start_program(cluster, text):
    head = f"import forkwood\nconnect = lambda: forkwood.connect('{cluster.config}', **{PATIENT})\n"
    command = [sys.executable, "-u", "-c", head + textwrap.dedent(text)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def test_other_threads_run_while_one_waits(client):
    events = client.events()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(next, events)
        with pytest.raises(TimeoutError):
            waiting.result(0.2)
        block = client.fork().commit()
        assert waiting.result().block == block


def test_threads_share_a_view(client):
    def work(key):
        assert view.get("public_data", key) is None
        view.put("public_data", key, key + 1)

    keys = range(1000, 1200)
    with client.view() as view, ThreadPoolExecutor(8) as pool:
        list(pool.map(work, keys))
        block = view.commit()
    assert client.at(block.number).values("public_data", keys) == [key + 1 for key in keys]


def test_ctrl_c_ends_a_wait_and_loses_no_event(cluster, client):
    text = """
        import os, signal, threading
        signal.signal(signal.SIGINT, signal.default_int_handler)
        events = connect().events()
        try:
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
            next(events)
        except KeyboardInterrupt:
            print("interrupted")
        print(next(events).block.number)
    """
    with start_program(cluster, text) as program:
        assert program.stdout.readline() == "interrupted\n"
        client.fork().commit()
        assert program.stdout.read() == "1\n"


def interrupting(cluster, text):
    """Gives `text` a function that has Ctrl-C arrive during a call, just ahead of its answer."""
    server = int((cluster.directory / "node-1/pid").read_text())
    head = f"""
        import os, signal, subprocess, threading, time
        signal.signal(signal.SIGINT, signal.default_int_handler)

        def interrupt_and_answer():
            os.kill(os.getpid(), signal.SIGINT)
            os.kill({server}, signal.SIGCONT)

        def interrupt(call):
            os.kill({server}, signal.SIGSTOP)
            threads = ["ps", "-L", "-o", "state=", "-p", "{server}"]
            while set(subprocess.check_output(threads).split()) != {{b"T"}}:
                time.sleep(0.01)
            timer = threading.Timer(0.31, interrupt_and_answer)
            try:
                timer.start()
                call()
                print("it was not interrupted")
            except KeyboardInterrupt:
                timer.join()
    """
    return start_program(cluster, textwrap.dedent(head) + textwrap.dedent(text))


def test_ctrl_c_just_ahead_of_an_event_or_a_tip_loses_neither(cluster, client):
    for _ in range(6):
        client.fork().commit()
    text = """
        client = connect()
        events, tips = client.events(after_block=0, changes=True), client.tips()
        for _ in range(3):
            interrupt(lambda: next(events))
            print(next(events).block.number)
        interrupt(lambda: next(tips))
        signal.alarm(60)
        print(next(tips).number)
    """
    with interrupting(cluster, text) as program:
        assert program.stdout.read().split() == ["1", "2", "3", "6"]


def test_ctrl_c_just_ahead_of_its_answer_leaves_a_change_out_of_the_rebuild(cluster):
    text = """
        fork = connect().replayable_fork()
        fork.write({"notes": [1]})
        for change in (lambda: fork.write({"notes": [2]}), fork.checkpoint, fork.seal):
            interrupt(change)
            print(fork.rebuild(), fork.sizes()["notes"], fork.proposal)
        print(fork.checkpoint())
    """
    with interrupting(cluster, text) as program:
        assert program.stdout.read() == "1 1 None\n" * 3 + "1\n"


def test_an_interruption_while_an_answer_is_converted_takes_the_call_back(client):
    def interrupt(call):
        """A signal's handler runs wherever Python code does, as in a result's constructor."""

        def handler(frame, event, _):
            if event == "call" and frame.f_code.co_name in ("__init__", "__new__", "<lambda>"):
                raise KeyboardInterrupt

        with pytest.raises(KeyboardInterrupt):
            sys.setprofile(handler)
            call()

    blocks = [client.fork().commit() for _ in range(2)]
    events = client.events(after_block=0)
    interrupt(events.__next__)
    assert next(events).block == blocks[0]

    fork = client.replayable_fork()
    fork.write({"notes": [1]})
    roots = fork.roots()
    for change in (partial(fork.insert_sequential, "nullifiers", [1000]), fork.seal):
        interrupt(change)
        kept = fork.rebuild()
        assert (fork.roots(), fork.proposal, kept) == (roots, None, 1)


def test_a_program_ends_though_a_thread_still_waits(cluster):
    text = """
        import threading, time
        threading.Thread(target=next, args=[connect().events()], daemon=True).start()
        view = connect().view()
        time.sleep(0.2)
    """
    with start_program(cluster, text) as program:
        assert program.wait() == 0


def test_a_child_process_is_told_to_connect_again_and_can(cluster):
    text = """
        import os
        client = connect()
        if os.fork() == 0:
            try:
                client.tip()
            except forkwood.InvalidArgumentError as error:
                print("connect again" in str(error))
            client = connect()
            client.fork().commit()
        else:
            print(os.wait()[1], client.tip().number)
    """
    with start_program(cluster, text) as program:
        assert program.stdout.read() == "True\n0 1\n"


def test_child_processes_share_no_attempt(cluster):
    text = """
        import os
        client = connect()
        for _ in range(3):
            client.fork().commit()
        for tip in (3, 2):
            if os.fork() == 0:
                connect().rewind(tip, tip - 1)
                os._exit(0)
            print(os.wait()[1], client.tip().number)
    """
    with start_program(cluster, text) as program:
        assert program.stdout.read() == "0 2\n0 1\n"


def test_a_cancelled_wait_loses_no_event(cluster):
    async def main():
        client = await forkwood.connect_async(cluster.config, **PATIENT)
        events = await client.events(changes=True)
        # `kept` holds the cancelled call's frames.
        with pytest.raises(TimeoutError) as kept:
            await asyncio.wait_for(anext(events), 0.1)
        async with await client.view() as view:
            view.append("notes", 7)
            block = await view.commit(b"first")
        async for event in events:
            assert (event.kind, event.block) == ("committed", block)
            assert event.changes["notes"] == [(0, forkwood.Leaf(7))]
            return kept

    assert asyncio.run(main())


def test_a_cancelled_commit_happens_once_and_can_be_asked_about(cluster):
    async def main():
        client = await forkwood.connect_async(cluster.config, **PATIENT)
        view = await client.view()
        with cluster.paused(1), pytest.raises(TimeoutError):
            await asyncio.wait_for(view.commit(), 0.1)
        assert (await view.commit()).number == (await client.tip()).number == 1

    asyncio.run(main())


def test_a_timeout_that_has_left_the_block_leaves_the_attempt(cluster):
    async def main():
        client = await forkwood.connect_async(cluster.config, **PATIENT)
        fork = await client.fork()
        with cluster.paused(1), pytest.raises(TimeoutError):
            async with fork:
                await asyncio.wait_for(fork.commit(), 0.1)
        assert await fork.commit() == await client.outcome(fork.attempt) == await client.tip()

    asyncio.run(main())


def test_a_call_that_is_cancelled_before_its_task_runs_frees_its_fork(cluster):
    async def main():
        client = await forkwood.connect_async(cluster.config, **PATIENT)
        fork = await client.replayable_fork()
        with pytest.raises(TimeoutError) as kept:
            await asyncio.wait_for(fork.commit(), 0)
        assert (await fork.commit()).number == 1
        return kept

    assert asyncio.run(main())


def test_reads_that_wait_together_share_round_trips(cluster):
    async def main():
        client = await forkwood.connect_async(cluster.config, **PATIENT)
        fork, keys = await client.fork(), range(1000, 3000)
        await asyncio.gather(fork.write({"public_data": {key: key for key in keys}}), fork.commit())
        view = await client.view()
        with cluster.paused(1):
            reads = [view.get("public_data", key) for key in keys]
        assert await asyncio.gather(*reads) == list(keys)
        assert view.fetches.round_trips < 20
        assert await asyncio.create_task(view.get("public_data", 1000)) == 1000

    asyncio.run(main())


def test_a_client_serves_one_loop_after_another_and_keeps_none(cluster):
    client = asyncio.run(forkwood.connect_async(cluster.config, **PATIENT))
    before = len(os.listdir("/dev/fd"))
    for _ in range(50):
        assert asyncio.run(client.tip()).number == 0
    gc.collect()
    assert len(os.listdir("/dev/fd")) < before + 20
