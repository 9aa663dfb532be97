# A sum of doubles was rounded before its integers were added

- **Found by** the independent test of [J33's fix](J33-sum-depends-on-order.md).
- **How it showed.** `1e16`, `1e0` and `-10000000000000000` gave 0.
- **Cause.** The two kinds have separate totals, and each became a double before they met.
- **Fix.** The total of the integers and decimals is promoted, as `+` would do. It then joins the exact sum, before that is rounded.
- **Failed attempt.** 9f48f955 added integers without promoting them. Its independent test found that the `SUM` of `123456789` and `"-123456789"^^xsd:float` was -3, where `+`, by which the standard defines it, gives 0. A `0.0` in the group also changed the answer. So `1e16`, `1` and `-10000000000000000` give 0 again, as `+` does in that order.
- **Test.** `an_integer_is_added_to_doubles_before_they_are_rounded` in tests/tests/counts.rs.
- **Cost.** A copy of the sum at the end of each group that has a double.
