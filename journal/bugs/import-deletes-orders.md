# `import` and `run --data` deleted a user's folder named `orders`

**Found by** an independent model tester.

**How it showed.** Both commands accept a directory with other files. `import` deleted `orders/` whole, and `run` all in it that had a number for its name.

**Cause.** The names that a store deletes and those that show a directory to be taken were two lists. 0.4.0 added `orders` only to the first.

**Fix.** One table serves both, which also brings in `has-history`. So no store is made, founded or copied where one of those names exists.

**Sibling.** A store from before 0.4.0 may already lie beside a user's `orders/`, and its next opening deleted the numbered names there. It is now refused if that folder has something that is no order, and nothing that surely is one.
That goes by the names, and outside a server also by the first eight bytes, with room for a crash and a flipped bit. A folder that has both orders and a user's files passes, since a stray file must not stop a server.
The first rule let one empty file with a number for its name pass for an order, as an independent model tester found (`empty-file-lets-orders-go`).

**Tests.** In `cli::directories::used_hosts`: `no_store_is_made_where_a_user_has_one_of_its_names` and `an_old_store_leaves_a_users_orders_alone`.

**Cost.** One listing of `orders/` at each opening.
