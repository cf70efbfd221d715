# The mutation without a token check survived one run of eleven

**Found by** the full test run. The scenario `leases` had three releases and six stale commits, and the mutated registry refused them all.

**Cause.** That mutation accepts a stale commit only while another token holds the wedge, which lasts 0.6 s. The lease client committed at once, and again after a random time of up to 3 s, so it met a holder only by chance.

**Fix.** After a release, the client also waits for the wedge's next grant, and commits then. Its two other commits are unchanged, so every qualification now tries this case too.

**That fix was not enough.** The mutation survived another full run, after 14 of 14 trials had caught it. This time the history was read. It had three releases, of the wedges 5, 14 and 17, and two of them did commit while a worker held the wedge. But every third wedge has an inline result, which these three happened to be, and the registry has a second guard for those: the client must be the lease's holder. The mutation had left that guard in place. The successor of wedge 5 was the other lease client, which committed within 52 ms. So a release showed the mutation only about every second time, and a run had three or four.

**Second fix.** The mutation removes both guards, and the scenario is twice as long. The checker and its expected failure are unchanged. The first diagnosis had been made from counts, and 14 trials cannot show that a rate of 4 to 9% is gone.

**Tests.** The mutation `skip-token-check`.

**The other scenarios' margins.** Each mutation that a scenario checks was then run three or four times on an overloaded machine, counting the violations that match. `deny-unreported-frames` had 28, 20, 2 and 1 as the load average rose from 100 to 500, so its scenario now streams for 10 s instead of 3. At a load above 500, three mutations were missed once each, because the sender needed over 5 s to open its run, and the timed faults came before its first acknowledgment. That was not changed: a full test run has a load of about 100.
