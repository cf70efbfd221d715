# One frame that fitted on no disk blocked the smaller ones

**Found by** an independent tester (a model), by reading. A unit test confirmed it.

**Cause.** Retries go before new batches. The refused batch was first after each backoff, and took the whole credit, so no other was sent until it timed out.

**Fix.** A batch that exceeds the receiver's credit, and has been refused more often than there are receivers, waits apart for 1 s. Other batches are sent meanwhile.

**Cost.** Such a batch can leave up to 1 s later once space has been freed.

**Test.** `test_batch_that_fits_on_no_disk_does_not_block_smaller_ones`.
