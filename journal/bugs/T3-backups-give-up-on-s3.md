# T3, T11, Z9, Z10: backups on S3 gave up needlessly

**Found by** the testers of backups and of outside services. Each showed as an exit with 1.

| when | cause | fix |
| --- | --- | --- |
| T3: S3 was down for 25 s as a node's job began. | Each job had the 10 s that are meant for a misspelt endpoint. | The client has reached it, so nodes wait two minutes. |
| T11: a transfer took over 30 s. | That was the limit for a whole request. | It is the limit for silence. An upload has a second more for each 16 KiB. |
| Z10: a gateway answered 520. | Only four of the 5xx were repeated. | All but 501 are. |
| Z9: the machine had no certificate authorities. | They were always loaded, and the error lost its cause. | Plain HTTP does without, the error names them, and the package recommends them. |

- **Not chosen.** Watching an upload's progress: the kernel's buffers hide megabytes of it.
- **Tests.** The scripts with these ids in tests/known_bugs/fixed.
- **Cost.** A node that cannot reach the bucket at all says so after two minutes. A large upload that hangs is noticed only after minutes.
