"""Deliberate bugs in claims of several wedges, shared messages and inline results."""

import msgspec
from msgspec.structs import replace

from wedgeline.protocol import control
from wedgeline.registry import packing
from wedgeline.registry.model.run import wedge_decoder
from wedgeline.registry.runs.lease_updates import LeaseUpdater
from wedgeline.registry.runs.scheduler import Scheduler


def share_token_within_claim(monkeypatch):
    grant_wedges = Scheduler.grant_wedges

    def grant_wedges_with_one_token(self, *arguments):
        tables = grant_wedges(self, *arguments)
        for lease in tables:
            lease.terms = replace(lease.terms, token=next(iter(tables)).terms.token)
        return tables

    monkeypatch.setattr(Scheduler, "grant_wedges", grant_wedges_with_one_token)


def answer_message_with_first_reply(monkeypatch):
    update_leases = LeaseUpdater.update_leases

    def update_leases_with_one_reply(self, call, request):
        reply = update_leases(self, call, request)
        if isinstance(reply, control.LeaseUpdates) and reply.replies[:1] == [control.Done()]:
            pairs = zip(request.requests, reply.replies, strict=True)
            return replace(reply, replies=[control.Done() if hasattr(each, "payload") else own for each, own in pairs])
        return reply

    monkeypatch.setattr(LeaseUpdater, "update_leases", update_leases_with_one_reply)


def hide_closed_tokens(monkeypatch):
    renew_leases = Scheduler.renew_leases
    monkeypatch.setattr(Scheduler, "renew_leases", lambda *arguments: renew_leases(*arguments)[:0])


def count_unstarted_leases_as_failures(monkeypatch):
    monkeypatch.setattr(Scheduler, "_end_lost_lease", Scheduler._end_attempt)


def pack_without_inline_results(monkeypatch):
    create_part = packing.PackedWedges

    def create_part_without_payloads(indexes, records):
        wedges = map(wedge_decoder.decode, records)
        wedges = (replace(wedge, result=replace(wedge.result, payload=None)) for wedge in wedges)
        return create_part(indexes, [msgspec.Raw(msgspec.msgpack.encode(wedge)) for wedge in wedges])

    monkeypatch.setattr(packing, "PackedWedges", create_part_without_payloads)


def require_packed_inline_results(monkeypatch):
    monkeypatch.setattr(packing, "list_result_objects", lambda wedges: [wedge.result.pointer for wedge in wedges])
