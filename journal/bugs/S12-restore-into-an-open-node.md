# S12: protected data was restored into a node that listened on the network

- **Found by** the independent tests of access and of backups.
- **Showed** as a restore with exit 0, and without `--allow-public`, into `hexad node --listen 0.0.0.0 --insecure`.
- **Cause.** Only the members' addresses for peers were looked at.
- **Fix.** A node also looks at the socket on which it serves clients, and the command asks every member of a cluster that seems local.
- **Test.** `a_restore_asks_every_node_whether_it_listens_beyond_loopback`.
- **Cost.** Restoring protected data into a local cluster without tokens needs all its nodes up, or the flag.
