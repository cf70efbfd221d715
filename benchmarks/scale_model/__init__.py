"""The main job at a fraction of its rate, on hosts whose links or disks are capped so that the roofline is known."""
