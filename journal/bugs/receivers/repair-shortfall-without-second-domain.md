# Status said that repair lacked space on nearly empty disks

An independent tester (a model) saw "repair lacks 720 MB" while a disk hung.

**Cause.** With one writable failure domain, the shortfall is the size of all single copies, whatever the free space.

**Fix.** Status gives that figure only while two failure domains are writable. The remedy, which names the hung disk or the receiver that is down, is unchanged.

**Test.** `test_repair_is_not_said_to_lack_space_while_one_failure_domain_is_writable`.
