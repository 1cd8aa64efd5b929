# A limit whose rows were all cancelled applied

Left over from journal 0829. A flag was refused only if it differed between rows, so a single row with `cancelled` 1 or `is_active` FALSE became a limit.

Refusing every constant flag would refuse valid files with `is_active` TRUE. Only the header tells which value excludes a row, so this rule does read it.

Test: `InputCorpusTest`, the four `flag_only_*` files. The two refusals were seen failing.
