# Three slips in the deployment files

**Found by** a review of `deploy/`.

**How it showed.** By reading. A client in another namespace could not resolve the nodes' names. The startup probe ended a node whose conversion took over 30 minutes, again at each start. And systemd started a node before the clock was set.

**Cause.** The names were relative, `/health` answers only after the conversion, and the unit did not name `time-sync.target`.

**Fix.** Nodes announce `POD.servers.NAMESPACE.svc`, their startup probe allows a week, and the unit starts after the clock is set.

**Test.** None shows these, since the files have not run under a kubelet or systemd.
