"""Seeded schedules for `Simulation`, and what a user may expect of their outcome."""

import random
import re
from collections import defaultdict

from tests.unit.gateway.simulation import SILENCE_TIMEOUT, Scenario, get_start_label, list_images, list_stored_messages

LABELS = "ABCD"
LAYOUTS = ("a", "a", "a", "aa", "aaa", "ab", "aab", "a+b", "a+bc", "aa+bbc")  # Other hosts read what follows "+".
FAULTS = ("lag", "skip", "loss", "reorder", "restart", "outage", "silence", "abort", "duplicate", "reader restart")
# Images of two series share a run without a warning, because the gateway saw nothing that shows that the ids repeat.
UNKNOWABLE = "unknowable"


def _deal_messages(generator, endpoints, armed_counts, faults):
    """Return the messages in the detector's order, each with its connection."""
    connections = {name: [i for i, other in enumerate(endpoints) if other == name] for name in endpoints}
    names, turns, messages = list(connections), dict.fromkeys(connections, 0), []

    def deal_message(name, message):
        turns[name] += generator.choice([1, 1, 2]) if "skip" in faults else 1  # PUSH skips a full queue.
        messages.append((connections[name][turns[name] % len(connections[name])], message))

    for label, armed_count in armed_counts.items():
        is_aborted = "abort" in faults and generator.random() < 0.5
        for name in names:
            deal_message(name, f"{label}s")
        for image_id in range(generator.randrange(armed_count) if is_aborted else armed_count):
            for _ in range(1 + ("duplicate" in faults and generator.random() < 0.05)):
                deal_message(names[image_id % len(names)], f"{label}{image_id}")
        for name in names if not is_aborted or generator.random() < 0.8 else ():
            deal_message(name, f"{label}e")
    return messages


def _may_overtake(later_message, message, connection_count):
    """Series are armed one after the other, and the only connection delivers a start message before its end message."""
    if message[1] != "s":
        return ord(later_message[0]) - ord(message[0]) <= 1
    return later_message[0] == message[0] and (later_message[1] != "e" or connection_count > 1)


def _precedes_delivered_end(dealt_message, steps, endpoints):
    """Return whether the endpoint of the message has delivered a later end message, and so has already queued it."""
    connection, message = dealt_message
    ends = re.findall(r"(\d):([A-Z])e", " ".join(steps))
    return any(endpoints[int(other)] == endpoints[connection] and label >= message[0] for other, label in ends)


def create_scenario(seed):
    """Return a scenario and the names of its faults."""
    generator = random.Random(seed)
    own_endpoints, _, joined_endpoints = generator.choice(LAYOUTS).partition("+")
    endpoints = own_endpoints + joined_endpoints
    faults = {fault for fault in FAULTS if generator.random() < 0.35}
    armed_counts = {label: generator.choice([1, 2, 5, 12, 12]) for label in LABELS}
    pending, steps = _deal_messages(generator, endpoints, armed_counts, faults), []
    lagging_connections = set()

    def has_fault(fault, probability):
        return fault in faults and generator.random() < probability

    while pending:
        if has_fault("lag", 0.15):
            lagging_connections ^= {generator.randrange(len(endpoints))}
        index = next((i for i, (connection, _) in enumerate(pending) if connection not in lagging_connections), 0)
        connection, message = pending.pop(index)
        if has_fault("loss", 0.05):
            message = f"!{message}"
        elif has_fault("reorder", 0.1):  # The next message of the connection overtakes this one.
            following = next((other for other in pending if other[0] == connection), None)
            if following and _may_overtake(following[1], message, len(endpoints)):
                pending.remove(following)
                steps.append(f"{connection}:{following[1]}")
        steps.append(f"{connection}:{message}")
        if has_fault("restart", 0.04):  # The detector discards what it has queued, which are the oldest messages.
            steps.append(generator.choice(["stop", "kill"]))
            lost_count = index + generator.choice([0, 0, 1, 5])
            steps += [f"{connection}:?{message}" for connection, message in pending[:lost_count]]
            del pending[:lost_count]
            for lost in [other for other in pending if _precedes_delivered_end(other, steps, endpoints)]:
                pending.remove(lost)
                steps.append(f"{lost[0]}:?{lost[1]}")
            lagging_connections |= {
                i for i, name in enumerate(endpoints) if name in joined_endpoints
            }  # They join late.
        elif joined_endpoints and has_fault("reader restart", 0.1):
            name, action = generator.choice(joined_endpoints), generator.choice(["leave", "crash"])
            steps.append(f"{action}={name}")
            lagging_connections |= {i for i, other in enumerate(endpoints) if other == name}
            for lost in [other for other in pending if endpoints[other[0]] == name][: 2 * (action == "crash")]:
                pending.remove(lost)
                steps.append(f"{lost[0]}:?{lost[1]}")
        elif has_fault("outage", 0.1):
            steps.append(generator.choice(["down", "up"]))
        elif has_fault("silence", 0.05):
            steps += [f"join={name}" for name in joined_endpoints]  # A later run would not record an absent reader.
            steps.append(f"wait={generator.choice([40, 2 * SILENCE_TIMEOUT])}")
        elif generator.random() < 0.3:
            steps.append(f"wait={generator.choice([0.1, 0.1, 3])}")
    scenario = Scenario(
        " ".join(steps),
        armed_counts,
        endpoints,
        has_repeated_ids=generator.random() < 0.4,
        date_kind=generator.choice(["series", "series", "image", "none"]),
        store_only_labels=generator.choice(["", "", "B"]),
        joined_endpoints=joined_endpoints,
    )
    return scenario, faults


def list_violations(scenario, faults, outcome):
    """Return the broken invariants, as text that begins with the name of the invariant and a colon."""
    violations = [*_check_storage(outcome), *_check_mixing(scenario, outcome), *_check_processors(scenario, outcome)]
    is_separable = len(scenario.endpoints) == 1 and not faults & {"loss", "reorder", "restart"}
    if (not scenario.has_repeated_ids or is_separable) and not outcome.has_unrecorded_readers:
        violations += _check_series(scenario, outcome)
    return violations


def _check_storage(outcome):
    images = {message for message in outcome.delivered - outcome.killed if message[1:].isdigit()}
    if lost_images := images - list_stored_messages(outcome.runs):
        yield f"lost: {sorted(lost_images)} are in no run"
    if outcome.buffered_bytes:
        yield f"leak: {outcome.buffered_bytes} bytes stay in the buffer"
    for run in outcome.runs:
        first_image_id = run.metadata["first_image_id"]
        if any(first_image_id + number != int(image[1:]) for number, image in list_images(run).items()):
            yield f"misnumbered: run {run.name} has an image under another frame number"
        if run.frame_set.frames and not run.frame_set.is_finished:
            yield f"unfinished: run {run.name} is never finished"


def _check_mixing(scenario, outcome):
    for run in (run for run in outcome.runs if run.pause_reason is None):
        labels = {image[0] for image in list_images(run).values()} | ({get_start_label(run)} - {None})
        if len(labels) > 1:
            has_proof = all(f"{label}s" in outcome.delivered - outcome.killed for label in labels)
            # One connection is trusted to keep each image on its side of the start message of another series.
            is_order_wrong = len(scenario.endpoints) == 1 and _crosses_start(scenario.schedule, labels)
            name = "mixed" if (has_proof and not is_order_wrong) or not scenario.has_repeated_ids else UNKNOWABLE
            yield f"{name}: run {run.name} has messages of the series {sorted(labels)}, and no warning"


def _crosses_start(schedule, labels):
    """Return whether an image of one of `labels` follows the start message of a later one."""
    pairs = [(first, second) for first in labels for second in labels if first < second]
    return any(re.search(rf":{second}s .*:{first}\d", schedule) for first, second in pairs)


def _check_processors(scenario, outcome):
    for run in (run for run in outcome.runs if run.processor and run.pause_reason is None):
        labels = {image[0] for image in list_images(run).values()}
        is_store_only = any(
            labels == {label} and f"{label}s" in outcome.delivered for label in scenario.store_only_labels
        )
        if is_store_only and get_start_label(run) in (None, *labels):
            yield f"processed: run {run.name} has a processor, though its series is store-only"


def _check_series(scenario, outcome):
    """Check what holds if the gateway can tell the series apart."""
    runs_by_label = defaultdict(list)
    for run in outcome.runs:
        if run.pause_reason:
            yield f"false alarm: run {run.name} is flagged"
        for label in {image[0] for image in list_images(run).values()}:
            runs_by_label[label].append(run)
    for label, runs in runs_by_label.items():
        if len({run.info.frame_set_id for run in runs}) > 1:
            yield f"split: series {label} is in the runs {[run.name for run in runs]}"
            continue
        run, frame_set = runs[-1], runs[-1].frame_set
        if f"{label}s" in outcome.delivered - outcome.killed:
            if get_start_label(run) != label:
                yield f"undescribed: run {run.name} lacks the start message that arrived"
            elif run.processor is None and label not in scenario.store_only_labels:
                yield f"unprocessed: run {run.name} has no processor"
            elif frame_set.is_uncertain and len(frame_set.frames) == scenario.armed_counts[label]:
                yield f"undeclared: run {run.name} has every armed image, but an uncertain count"
        if reasons := [reason for reason in frame_set.withdrawn_reasons if "no message" not in reason]:
            yield f"early finish: an image of run {run.name} followed a finish without silence: {reasons[0]}"
        sent_ids = [int(text) for text in re.findall(rf":[!?]?{label}(\d+)", scenario.schedule)]
        if not frame_set.is_uncertain and frame_set.get_extent() <= max(sent_ids):
            yield f"hidden tail: run {run.name} has the count {frame_set.get_extent()}, and {max(sent_ids)} was sent"
        has_restart = " stop" in scenario.schedule or " kill" in scenario.schedule
        if not has_restart and (early_gaps := frame_set.reported_gaps & set(frame_set.frames)):
            yield f"false gap: images {sorted(early_gaps)} of run {run.name} arrived after being reported as gaps"
