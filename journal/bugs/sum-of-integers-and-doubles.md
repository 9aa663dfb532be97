# A sum of doubles was rounded before its integers were added

- **Found by** the independent test of [J33's fix](J33-sum-depends-on-order.md).
- **How it showed.** `1e16`, `1e0` and `-10000000000000000` gave 0.
- **Cause.** The two kinds have separate totals, and each became a double before they met.
- **Fix.** The integers' total joins the exact sum, which is then rounded once. A total with decimals, or beyond 128 bits, is first made a double, as `+` would do. Otherwise `0.1` and `-0.1e0` would not give 0.
- **Test.** `an_integer_is_added_to_doubles_before_they_are_rounded` in tests/tests/counts.rs.
- **Cost.** A copy of the sum at the end of each group that has a double.
