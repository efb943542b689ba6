# One empty file made a user's `orders/` the store's

**Found by** an independent model tester, beside [a related bug](import-deletes-orders.md), whose file has more.

**How it showed.** `run --data` deleted the numbered files of such a folder beside a store of 0.3.0.

**Cause.** A file that might be an order vouched for the whole folder.

**Fix.** Only one that surely is an order does.

**Test.** `an_old_store_leaves_a_users_orders_alone`.

**Cost.** One listing of `orders/` at each opening.
