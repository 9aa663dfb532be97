# LT7: `explain` left out an ignored assertion of a class expression

- **Found by** the independent test of the fix of KN32.
- **How it showed.** `:a a [ owl:intersectionOf … ]` was neither honoured nor listed under `not_honoured`.
- **Cause.** A blank class counted as an expression only if it had the type `owl:Class` or `owl:Restriction`.
- **Fix.** It also counts if it has one of the predicates that make an expression.
- **Test.** `fixed/LT7-explain-omits-an-ignored-axiom.py`.
