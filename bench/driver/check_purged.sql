-- What check.sql becomes once transfers have been purged. Every count must be 0.
--
-- The purged transfers are known only by their "moment", the sum of each amount times the distance
-- between its accounts. Money in the wrong account changes the moment of the balances.

WITH books AS (
    SELECT count(*) AS n, min(id) AS lo, max(id) AS hi, sum(balance - opening_balance) AS gained,
           sum(id * (balance - opening_balance)) AS moment
    FROM accounts
), kept AS (
    SELECT coalesce(sum(amount * (to_account - from_account)), 0) AS moment,
           count(*) FILTER (WHERE amount <= 0 OR from_account = to_account) AS odd
    FROM transfers
), purged AS (
    SELECT coalesce(sum(moment), 0) AS moment FROM night_purges
)
SELECT 'money is conserved' AS invariant, count(*) AS violations
FROM books WHERE gained IS NULL OR gained <> 0
UNION ALL
SELECT 'balances follow from the kept and the purged transfers', count(*)
FROM books, kept, purged WHERE books.moment <> kept.moment + purged.moment
UNION ALL
SELECT 'account ids are 1..n', count(*) FROM books WHERE n = 0 OR lo <> 1 OR hi <> n
UNION ALL
SELECT 'transfers are positive and between two accounts', odd FROM kept;
