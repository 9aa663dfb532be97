# `cluster retire --lost` exited with 1 although its first order stood

Status: fixed

Found by: reading.

**Cause.** It declares the nodes lost, and then retires them. A refusal of the second call was reported as if nothing had changed.

**Fix.** That failure exits with 3.

**Test.** cut_short: `a_retirement_that_fails_after_its_nodes_were_declared_lost_is_in_doubt`.
