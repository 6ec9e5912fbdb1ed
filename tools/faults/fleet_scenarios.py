"""What befalls a fleet while it verifies. An ideal time is a multiple of the undisturbed run's."""

import re
import time
from collections.abc import Callable
from functools import partial
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals

from bad_workers import order
from fleet import CLIENT, Fleet, Scenario
from fleet_store import BYTES_A_SECOND, INPUTS, WORK
from machines import FULL
from nodes import Node

Sides = Callable[[Fleet, Node], tuple[list[Node], list[Node]]]


def undisturbed(fleet: Fleet) -> None:
    """No fault."""


def lose_half(fleet: Fleet, how: Signals) -> None:
    """Half of the workers go for good at 40%. The ideal time is 1.6."""
    fleet.at(0.4)
    fleet.stop(fleet.workers[::2], how)


def short_lives(fleet: Fleet, how: Signals, life_s: float) -> None:
    """Each worker is signalled so long after its start, and is replaced once it has ended."""

    def replace(worker: Node, wait_s: float) -> None:
        while not fleet.over.wait(wait_s):
            fleet.stop([worker], how)
            worker.start()
            wait_s = life_s

    for number, worker in enumerate(fleet.workers, 1):
        fleet.beside(partial(replace, worker, life_s * number / len(fleet.workers)))


def replace_all(fleet: Fleet) -> None:
    """All workers are killed at 40%, and as many new ones start."""
    fleet.at(0.4)
    fleet.stop(fleet.workers)
    fleet.add_workers(len(fleet.workers))


def double_workers(fleet: Fleet) -> None:
    """As many workers again start at 30%. The ideal time is 0.65."""
    fleet.at(0.3)
    fleet.add_workers(len(fleet.workers))


def lose_zone(fleet: Fleet) -> None:
    """The leader and two workers fall silent for good at 40%, without closing a connection. The ideal time is 1.3."""
    fleet.at(0.4)
    for node in [fleet.leader(), *fleet.workers[:2]]:
        node.pause()
        fleet.store.hung.add(node.name)


def kill_two_leaders(fleet: Fleet) -> None:
    """The leader is killed at 50% and restarted, and its successor is killed in the drill-down."""
    fleet.at(0.5)
    first = fleet.leader()
    first.kill()
    time.sleep(5)
    first.start()
    fleet.when(lambda: re.search("drill|join|naming", fleet.phase))
    fleet.note(f"second kill in the phase '{fleet.phase}'")
    fleet.leader().kill()


def restart_controls(fleet: Fleet) -> None:
    """All control nodes are killed at 40%, and start again at once."""
    fleet.at(0.4)
    fleet.stop(fleet.controls)
    for node in fleet.controls:
        node.start()


def grow_to_five(fleet: Fleet) -> None:
    """At 20%, two more control nodes are added, and an old follower restarts with the list of five. Then that is undone."""
    fleet.at(0.2)
    leader = fleet.leader()
    follower = next(node for node in fleet.controls if node is not leader)
    added = [_new_control(fleet), _new_control(fleet)]
    fleet.stop([follower], SIGTERM)
    for node in [*added, follower]:
        node.start()
    _expect_to_join(fleet, added, [follower])
    fleet.stop(added)
    for node in added:
        _change_members(fleet, "remove", node.name)
        fleet.cluster.drop_control(node)
    fleet.stop([follower])
    follower.start()
    _expect_to_join(fleet, [], [follower])


def replace_revoked(fleet: Fleet) -> None:
    """At 20%, a follower is revoked, and a node with a new name takes its place. Then a founder dies, to show that it may."""
    fleet.at(0.2)
    leader = fleet.leader()
    gone = next(node for node in fleet.controls if node is not leader)
    fleet.stop([gone])
    added = _new_control(fleet)
    fleet.cluster.revoke(gone.name)
    fleet.cluster.drop_control(gone)
    added.start()
    _expect_to_join(fleet, [added], [])
    _change_members(fleet, "remove", gone.name)
    fleet.stop([leader])


def _new_control(fleet: Fleet) -> Node:
    node = fleet.cluster.add_control()
    fleet.equip(node)
    fleet.watch(node)
    return node


def _expect_to_join(fleet: Fleet, added: list[Node], restarted: list[Node]) -> None:
    """All of them have 30 s, from their start, to lead or follow."""
    deadline = time.monotonic() + 30
    for node in added:
        _change_members(fleet, "add", fleet.cluster.listing(node))
    joined = fleet.within(deadline - time.monotonic(), lambda: all(map(fleet.cluster.serves, added + restarted)))
    if not joined or time.monotonic() > deadline:
        fleet.outcome.acts.append("does not join in time")
    fleet.note(f"joined after {time.monotonic() - deadline + 30:.0f} s")


def _change_members(fleet: Fleet, *words: str) -> None:
    command = fleet.command("members", *words)
    command.communicate(timeout=120)
    if command.returncode:
        fleet.outcome.acts.append(f"members {words[0]} fails")


def cut_one_way(fleet: Fleet, sides: Sides) -> None:
    """For 40 s from 30%, the bytes that some nodes send to others are held back."""
    fleet.at(0.3)
    fleet.cluster.cut(*sides(fleet, fleet.leader()))
    fleet.over.wait(40)
    fleet.cluster.heal()


def cut_from_store(fleet: Fleet) -> None:
    """From 30% on, the store's answers never reach one worker, which still reaches the leader. The ideal time is 1.14."""
    fleet.at(0.3)
    fleet.store.hung.add(fleet.workers[0].name)


def slow_network(fleet: Fleet) -> None:
    """One worker reads at a tenth of the speed. The ideal time is 1.18."""
    fleet.store.bytes_a_second[fleet.workers[0].name] //= 10


def slow_cpu(fleet: Fleet) -> None:
    """One worker runs for 0.1 s in each second, and reads at a tenth of the speed. The ideal time is 1.18."""
    slow_network(fleet)
    while not fleet.over.wait(0.1):
        fleet.workers[0].pause()
        time.sleep(0.9)
        fleet.workers[0].resume()


def harm_worker_disk(fleet: Fleet, delay_s: float) -> None:
    """From 10% on, each write of one worker to its disk is late, or fails for lack of space."""
    fleet.at(0.1)
    fleet.workers[0].delay_writes(delay_s)


def flip_reads(fleet: Fleet, share: float) -> None:
    """From 20% on, a bit flips in a share of the input bodies that one worker receives."""
    fleet.at(0.2)
    fleet.store.flipped_share[fleet.workers[0].name] = share


def flip_hash(fleet: Fleet) -> None:
    """One bit of one row's hash flips in one worker, once, by BadWorker.java."""
    order(fleet.workers[0], 100)


def slow_leader_disk(fleet: Fleet, delay_s: float) -> None:
    """From 30% on, each write and flush of the leader is late."""
    fleet.at(0.3)
    fleet.leader().delay_writes(delay_s)


def outage(fleet: Fleet, buckets: list[str], seconds: float, hangs: bool = False, share: float = 0.4) -> None:
    """Buckets answer 503, or nothing, for a time. That time is the ideal cost."""
    fleet.at(share)
    harmed = fleet.store.hung if hangs else fleet.store.down
    harmed.update(buckets)
    time.sleep(seconds)
    harmed.clear()


def slow_work_store(fleet: Fleet) -> None:
    """From 20% on, each request to the work store takes 2 s."""
    fleet.at(0.2)
    fleet.store.work_latency_s = 2


def lose_scratch(fleet: Fleet, share: float) -> None:
    """At 70%, a share of the objects in scratch/ vanish."""
    fleet.at(0.7)
    work = fleet.store.buckets[WORK]
    keys = [key for key in work.paths() if "/scratch/" in key]
    lost = fleet.store.dice.sample(keys, max(1, round(len(keys) * share)))
    for key in lost:
        work.delete(key)
    fleet.note(f"{len(lost)} of {len(keys)} objects lost")


def throttle(fleet: Fleet) -> None:
    """From 20% on, the inputs serve 25 requests a second, about half of the need, and answer SlowDown to the rest."""
    fleet.at(0.2)
    fleet.store.requests_a_second = 25


def refuse_slowly(fleet: Fleet) -> None:
    """From 20% on, the inputs answer three requests in ten with SlowDown after 2 s, however few they get."""
    fleet.at(0.2)
    fleet.store.slow_down_s, fleet.store.slow_down_share = 2, 0.3


def mishaps(fleet: Fleet, kinds: tuple[str, ...]) -> None:
    """Of the requests to every bucket, 1% each get a 500, a reset in mid-body, and (with stalls) a body that stops."""
    fleet.store.mishaps = kinds


def expire_keys(fleet: Fleet, gap_s: float) -> None:
    """At 40% every node's S3 keys expire. New ones are in the credentials file already, or come after a gap."""
    fleet.at(0.4)
    if gap_s:
        fleet.store.least_key_age = 1
        time.sleep(gap_s)
    for node in fleet.cluster.nodes:
        fleet.give_keys(node.name, 1)
    fleet.store.least_key_age = 1


def kill_client(fleet: Fleet) -> None:
    """The command is killed at 40%. The run must go on, and a later `verify` must read nothing."""
    fleet.at(0.4)
    fleet.signal_client(SIGKILL)


def freeze_client(fleet: Fleet) -> None:
    """The command is frozen for 60 s from 20%, its connections are lost, and its network returns 5 s after it wakes."""
    fleet.at(0.2)
    fleet.signal_client(SIGSTOP)
    fleet.cluster.network.cuts = {(CLIENT, node.name) for node in fleet.controls}
    time.sleep(60)
    fleet.signal_client(SIGCONT)
    time.sleep(5)
    fleet.cluster.heal(lose_held_bytes=True)


def cut_client(fleet: Fleet) -> None:
    """The command cannot reach the cluster for 45 s."""
    fleet.at(0.1)
    fleet.cluster.network.cuts = {(CLIENT, node.name) for node in fleet.controls}
    time.sleep(45)
    fleet.cluster.heal()


def roll(fleet: Fleet) -> None:
    """From 20%, each control node and then each worker gets SIGTERM and starts again. An upgrade begins as --old."""
    fleet.at(0.2)
    leader = fleet.leader()
    fleet.cluster.launcher = fleet.launcher
    for node in sorted(fleet.controls, key=lambda each: each is leader) + fleet.workers:
        fleet.stop([node], SIGTERM)
        node.start()
        if node in fleet.controls and not fleet.within(25, partial(fleet.cluster.serves, node)):
            fleet.note(f"{node.name} does not join")
        time.sleep(1 if node in fleet.controls else 3)


def mixed(fleet: Fleet) -> None:
    """One worker gets SIGTERM and one is killed, both are replaced, and then every bucket is down for 3 s."""
    for share, worker, how in zip((0.2, 0.4), fleet.workers, (SIGTERM, SIGKILL), strict=False):
        fleet.at(share)
        fleet.stop([worker], how)
        worker.start()
    outage(fleet, [*INPUTS, WORK], 3, share=0.6)


SCENARIOS = {
    "undisturbed": Scenario(undisturbed),
    "short": Scenario(mixed, workers=2, table="tiny"),
    "half-killed": Scenario(partial(lose_half, how=SIGKILL)),
    "half-terminated": Scenario(partial(lose_half, how=SIGTERM)),
    "lives-20s-killed": Scenario(partial(short_lives, how=SIGKILL, life_s=20)),
    "lives-20s-terminated": Scenario(partial(short_lives, how=SIGTERM, life_s=20)),
    "lives-20s-long-scans-killed": Scenario(
        partial(short_lives, how=SIGKILL, life_s=20), bytes_a_second=BYTES_A_SECOND // 2, limit_s=420
    ),
    "lives-8s-killed": Scenario(partial(short_lives, how=SIGKILL, life_s=8), workers=2, table="third"),
    "lives-8s-terminated": Scenario(partial(short_lives, how=SIGTERM, life_s=8), workers=2, table="third"),
    "all-replaced": Scenario(replace_all),
    "add-workers": Scenario(double_workers),
    "zone-lost": Scenario(lose_zone, controls=3),
    "leader-killed": Scenario(kill_two_leaders, controls=3),
    "all-controls-killed": Scenario(restart_controls, controls=3),
    "grow-to-five": Scenario(grow_to_five, controls=3),
    "replace-revoked": Scenario(replace_revoked, controls=3),
    "leader-deaf": Scenario(partial(cut_one_way, sides=lambda f, leader: (f.controls, [leader])), controls=3),
    "leader-mute": Scenario(partial(cut_one_way, sides=lambda f, leader: ([leader], f.controls)), controls=3),
    "leader-deaf-to-workers": Scenario(partial(cut_one_way, sides=lambda f, leader: (f.workers, [leader])), controls=3),
    "workers-deaf": Scenario(partial(cut_one_way, sides=lambda f, _: (f.controls, f.workers[:2]))),
    "worker-cut-from-store": Scenario(cut_from_store),
    "worker-slow-network": Scenario(slow_network),
    "worker-slow-cpu": Scenario(slow_cpu),
    "worker-disk-full": Scenario(partial(harm_worker_disk, delay_s=FULL), table="large", harms_disks=True),
    "worker-disk-slow": Scenario(partial(harm_worker_disk, delay_s=2), table="large", harms_disks=True),
    "worker-flips-some-reads": Scenario(partial(flip_reads, share=0.02)),
    "worker-flips-all-reads": Scenario(partial(flip_reads, share=1)),
    "worker-flips-one-hash": Scenario(flip_hash, flips_a_hash=True),
    "leader-disk-slow": Scenario(partial(slow_leader_disk, delay_s=0.5), controls=3, harms_disks=True),
    "leader-disk-crawls": Scenario(partial(slow_leader_disk, delay_s=3), controls=3, harms_disks=True),
    "work-store-down": Scenario(partial(outage, buckets=[WORK], seconds=120), controls=3),
    "work-store-hangs": Scenario(partial(outage, buckets=[WORK], seconds=120, hangs=True), controls=3),
    "work-store-slow": Scenario(slow_work_store, controls=3),
    "scratch-wiped": Scenario(partial(lose_scratch, share=1)),
    "scratch-loses-some": Scenario(partial(lose_scratch, share=0.05)),
    "s3-throttles": Scenario(throttle),
    "s3-refuses-slowly": Scenario(refuse_slowly),
    "s3-errors": Scenario(partial(mishaps, kinds=("error", "reset"))),
    "s3-errors-and-stalls": Scenario(partial(mishaps, kinds=("error", "reset", "stall"))),
    "keys-rotated": Scenario(partial(expire_keys, gap_s=0)),
    "keys-expire-60s": Scenario(partial(expire_keys, gap_s=60), controls=3),
    "input-outage-2m": Scenario(partial(outage, buckets=[*INPUTS], seconds=120)),
    "input-outage-13m": Scenario(
        partial(outage, buckets=[*INPUTS], seconds=780), relist_every="1m", limit_s=1300, patience_s=130
    ),
    "client-killed": Scenario(kill_client, kills_client=True),
    "client-asleep": Scenario(freeze_client),
    "client-offline": Scenario(cut_client),
    "rolling-restart": Scenario(roll, controls=3),
    "rolling-upgrade": Scenario(roll, controls=3, upgrades=True),
}
