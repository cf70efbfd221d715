"""The slowest 1% of wedges at a high rate, through failures and a storm of joining workers."""
