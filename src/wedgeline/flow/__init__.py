"""How a receiver shares its link and its disks among frames, repair and readers. No I/O and no clock."""
