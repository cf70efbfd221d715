"""Local clusters, multi-host initialization and the etcd launch guard."""
