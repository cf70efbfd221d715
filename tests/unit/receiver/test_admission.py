from wedgeline.protocol.control import ReceiverDirective
from wedgeline.protocol.placement import Membership, ReceiverInfo
from wedgeline.protocol.records import Series
from wedgeline.receiver.admission import Admission

MEMBERSHIP = Membership(1, [ReceiverInfo("receiver", "host", 1, "domain")])


def test_recovery_ends_the_refusal_of_a_collection_once_its_files_are_deleted():
    def list_refused_ids(recovery_epoch, deleted_ids=(), deleting_ids=()):
        directive = ReceiverDirective(MEMBERSHIP, [], 0, False, list(deleted_ids), recovery_epoch=recovery_epoch)
        admission.apply_directive(directive, deleting_ids)
        return [key for key in (1, 2, 3) if admission.check_write(Series(key, 1))]

    admission = Admission("receiver")
    assert list_refused_ids(0, [1, 2]) == list_refused_ids(0) == [1, 2]
    assert list_refused_ids(1000, [3], deleting_ids=[2]) == [2, 3]
    assert list_refused_ids(1000) == [3]
