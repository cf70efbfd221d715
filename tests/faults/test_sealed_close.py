import threading

import pytest


@pytest.mark.parametrize("attempt", range(3))
def test_sender_that_learns_of_its_seal_while_closing_saves_its_frames(client, attempt):
    run = client.create_run(f"sealed-close-{attempt}", processor="sealed-close")
    sender = run.open_sender()
    run.finish(frame_count=20)  # Seals the session, without the sender's knowledge.
    futures = sender.send_frames(0, [bytes([number]) * 100 for number in range(20)])
    closing_thread = threading.Thread(target=sender.close, daemon=True)
    closing_thread.start()
    closing_thread.join(20)
    assert not closing_thread.is_alive()
    assert [future.exception(0) for future in futures] == [None] * 20
    assert run.get_status().gaps == []
