# A sender did not fail over when most receivers were cut off at once

**Found by** an independent tester (a model), who dropped the packets to four of six receivers. In about one trial of eight, frames waited until the fault ended, and a sender with a buffer of 2 s refused a third of them.

**Cause.** The timeout is three times the median receiver's pause, and pauses that have not ended count, so that a pause of all receivers causes no resend. If most fell silent together, the median grew with the timers that it limited.

**Fix.** The answer to a batch that started later shows that the silence is not general. A pause that has not ended therefore counts for at most the time since the latest start of an answered copy, or 0.29 s if that is more.
The timeout is then 0.875 s. In 40 further trials the longest wait was 1.2 s, and the resends of the model did not change. Using the time of the last answer instead was rejected by reading: in a general overload, the first answer would time all other receivers out.

**Test.** `test_silent_majority_is_given_up_once_a_later_batch_is_answered`.

**Without a later batch.** A further independent tester (a model) sent a burst of six frames and no later one. With four of six receivers silent, it waited for the whole fault of 8 s in 12 of 16 trials.
If nothing has started or been answered for 2.6 s, and two failure domains are idle, the oldest route now times out as if the silence were not general, and its batches go to the idle receivers. Their answers are the later batch that the rule above needs.
A stream never meets that condition while any receiver answers. A general pause of over 2.6 s resends one receiver's batches each 2.6 s, while receivers are idle.
The first version waited only 0.875 s, which broke the test of a slow first batch, and kept the preference list, so that it resent to other silent receivers.
`test_silent_majority_is_given_up_without_a_later_batch` and `test_general_silence_resends_only_the_batches_of_one_receiver_to_idle_ones` show it.
In 15 trials of the tester's burst on real processes, with dropped packets or SIGSTOP, none waited for the whole fault: seven took 2.0 to 2.1 s, and eight 4.7 s.

**The steady rate is unchanged.** `python -m experiments.sending_variants send_image,20,1100` ran alternately on d063843e and 0e1d4d16, three times each, on one 32-core VM. Each of the six runs carried 1,099 images/s.
