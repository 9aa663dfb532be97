# T1: a backup folder that hung stopped writes

- **Found by** the independent test of backups.
- **Showed** as 504s for writes while `/ready` said 200, after two backups to a hanging share were ended.
- **Cause.** Each job opened the folder on one of the node's 16 threads for its own disk, and the call kept that thread after the job was dropped. Nothing limited the wait.
- **Fix.** All calls of a node to a shared folder run on 32 threads of their own, and fail after two minutes.
- **Test.** `hung_share::it_holds_up_only_backups`.
- **Cost.** Once those threads are stuck, backups to other folders fail too, until the share is back or the node restarts. Buckets are not affected. No other replica is tried.
