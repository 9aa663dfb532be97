# A keyed update with its timeout in a form got a 504 for its 400

- **Found by** a tester of keys.
- **Showed** when a `LOAD` failed after the default timeout, but within the form's.
- **Cause.** The refusal was kept under the deadline from before the form was read.
- **Fix.** The key takes the form's deadline.
- **Test.** `late-refusal-of-a-keyed-form.py`.
- **Cost.** None.
