-- Of 100 payments, 2 retry this client's last key and 1 an old key. Of 10,000 merchants, the first gets 7.5%.
\set dice random(1, 100)
\set key CASE WHEN :dice <= 2 THEN :key WHEN :dice = 3 THEN random(1, :payments) ELSE random(:payments + 1, 9000000000000000000) END
\set id random(:payments + 1, 9000000000000000000)
\set merchant greatest(1, int(pow(:merchants, random(1, 999999) / 1000000.0) - 0.5))
\set payer random(1, :payments / 20)
\set amount random(100, 20099)
-- pgbench cannot make strings, so this stands in for the application. It reads no table.
SELECT md5('p' || :id) AS payment, 'idem_' || md5('k' || :key) AS idem, 'mer_' || :merchant AS shop,
       md5('c' || :payer) AS debit, md5('m' || :merchant) AS credit,
       '{"order": "ord_' || left(md5('o' || :key), 16) || '", "channel": "web", "card": {"brand": "visa", "last4": '
           || :amount::int / 3 || '}}' AS metadata \gset
\startpipeline
BEGIN;
INSERT INTO payments VALUES (:payment, :idem, :shop, :debit, :amount, 'EUR', 'captured', now(), :metadata)
ON CONFLICT (idempotency_key) DO NOTHING;
-- After a retry there is no payment with this id, so the rest does nothing.
INSERT INTO entries (payment_id, account_id, amount, created_at)
SELECT id, payer_id, -amount, created_at FROM payments WHERE id = :payment;
INSERT INTO entries (payment_id, account_id, amount, created_at)
SELECT id, :credit, amount, created_at FROM payments WHERE id = :payment;
UPDATE accounts SET balance = balance - :amount, updated_at = now()
WHERE id = :debit AND EXISTS (SELECT FROM payments WHERE id = :payment);
UPDATE accounts SET balance = balance + :amount, updated_at = now()
WHERE id = :credit AND EXISTS (SELECT FROM payments WHERE id = :payment);
COMMIT;
\endpipeline
