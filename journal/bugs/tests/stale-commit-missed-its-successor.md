# The mutation without a token check survived one run of eleven

**Found by** the full test run. The scenario `leases` had three releases and six stale commits, and the mutated registry refused them all.

**Cause.** That mutation accepts a stale commit only while another token holds the wedge, which lasts 0.6 s. The lease client committed at once, and again after a random time of up to 3 s, so it met a holder only by chance.

**Fix.** After a release, the client also waits for the wedge's next grant, and commits then. Its two other commits are unchanged, so every qualification now tries this case too.

**Tests.** The mutation `skip-token-check`.
