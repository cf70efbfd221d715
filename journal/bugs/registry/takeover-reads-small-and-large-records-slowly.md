# A takeover read a stage's 323 records in pages of 64, and failing wedges in pages of 10,000

**Found by** an independent tester (a model): 3 to 8 s with 13,200 failing wedges. The records of stages showed in a count of the keys of one processed run.

**Cause.** A page had a fixed number of keys for each kind of record. One page of failing wedges could have 280 MB. A stage kept its non-hits in records of 4,096 numbers for good: 323 keys and 704 kB for 1.32 M frames with 15% of hits.

**Fix.** Each page takes its count from the sizes in the previous one, to make 8 MiB. The packer merges the small records into 6 of 169 kB together, also those that an earlier version stored.
The steps of a load are sized by frames and runs, and a frame set with a stage is no longer derived twice.

**Measured.** One kill with 1,000 such runs and their stages, in real etcd: one takeover, and no answer for 5.6 and 8.0 s at a load average of 143 on 32 cores. The load reads 166 MB. The aim of 3 s needs a load that leaves drained stages in etcd.

**Tests.** `test_non_hits_of_a_drained_stage_are_merged_into_few_records`, `test_load_reads_large_records_in_small_pages`.
