# A paused proxy's sessions were said not to exist

B266, found by a model tester of the promises.

**Showed.** Three seconds into a proxy's pause, its session's snapshot gave `22023`, `pg_terminate_backend` gave false, and `pg_stat_activity` lacked it. The session later committed.

**Cause.** Only proxies in the fleet were asked, and a silent one leaves it after 1.3 s.

**First fix.** The proxies of the last minute were asked too, and one that failed before the deadline counted as ended. That left longer pauses, a proxy that had started since, a dial that fails early, and a signal whose own message was lost.

**Fix.** `OtherProxies` asks the fleet, and each proxy of the cluster's description that the fleet lacks (`ProxyRoll`). One has ended only if its machine answers that nothing serves there (`RpcException.isUnserved`).
With any other failure, a session that is not found means `40001`, and a signal that was sent `08007`. `pg_stat_activity` and the views of statements give the rows that they can reach, with a warning. Refusing them was rejected, since operators need them most during a fault.

A roll in the catalog was considered. A lost machine would stay on it for ever without a new command, and a restored cluster would dial the proxies of the original. The description already has an operator's way to delete a node.

**Cost.** Until a lost machine's proxy is deleted from the description, those views take 0.8 s, and so does a refusal for a session that has ended. A session that is found costs no wait.

**Left.** A firewall that rejects connections looks like an ended proxy. So does a replaced process that is paused while it hands its sessions over, to a proxy that started only after it left the fleet. A role's connection limit counts only the fleet's sessions.

**Tests.** `SilentProxyTest`.
