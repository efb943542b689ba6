# `import` and `run --data` deleted a user's folder named `orders`

**Found by** an independent model tester.

**How it showed.** Both commands accept a directory with other files. `import` deleted `orders/` whole, and `run` all in it that had a number for its name.

**Cause.** The names that a store deletes and those that show a directory to be taken were two lists. 0.4.0 added `orders` only to the first.

**Fix.** One table serves both, which also brings in `has-history`. So no store is made, founded or copied where one of those names exists.

**Test.** `cli::directories::used_hosts::no_store_is_made_where_a_user_has_one_of_its_names`.

**Cost.** None.
