# `cluster retire`, `copies` and `split` exited with 1 although their order stood

- **Found by** the independent test of the operator's tools.
- **Showed** when the command's node restarted during the wait. The node was retired all the same.
- **Cause.** Each poll was judged alone, and a refused connection changes nothing.
- **Fix.** After the first 202, a failed poll gives exit 3.
- **Test.** `fixed/order-that-stands-exits-with-3.py`.
- **Cost.** None.
