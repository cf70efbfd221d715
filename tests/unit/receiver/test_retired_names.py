from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.receiver.registry_link import select_retired_names


def test_stored_names_are_bounded_stable_and_include_the_own_one():
    names = [f"{index:064}" for index in range(512)]
    membership = Membership(1, [ReceiverInfo(name, "host", 1, name, ReceiverState.RETIRED) for name in names])
    stored_names = select_retired_names(names[0], membership, [])
    assert stored_names == [names[0], *names[:-15:-1]]
    assert select_retired_names(names[0], membership, stored_names) == stored_names
    assert select_retired_names(names[0], Membership(1, []), stored_names) == stored_names
