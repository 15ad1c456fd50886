-- totals
SELECT count(*), sum(amount), min(amount), max(amount) FROM payments WHERE status = 'settled';

-- by_currency
SELECT currency, status, count(*), sum(amount), avg(amount) FROM payments GROUP BY 1, 2 ORDER BY 1, 2;

-- daily_volume
SELECT date_trunc('day', paid_at), count(*), sum(amount) FROM payments GROUP BY 1 ORDER BY 1;

-- one_week
SELECT merchant, sum(amount) FROM payments
WHERE paid_at >= '2024-03-01' AND paid_at < '2024-03-08' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- top_customers
SELECT customer, sum(amount) FROM payments GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;

-- largest
SELECT id, amount, reference FROM payments ORDER BY amount DESC, id LIMIT 50;

-- fees
SELECT category, sum(round(amount * fee, 2)) FROM payments p JOIN merchants m ON m.id = p.merchant
GROUP BY 1 ORDER BY 1;

-- by_country
SELECT country, tier, count(*), sum(amount) FROM payments p JOIN customers c ON c.id = p.customer
GROUP BY 1, 2 ORDER BY 1, 2;

-- four_tables
SELECT country, reason, sum(r.amount)
FROM customers c, merchants m, payments p, refunds r
WHERE c.id = p.customer AND m.id = p.merchant AND p.id = r.payment
  AND m.category = 'category 7' AND c.tier > 0
GROUP BY 1, 2 ORDER BY 1, 2;

-- refund_rate
SELECT currency, count(r.id), count(*), sum(p.amount - coalesce(r.amount, 0))
FROM payments p LEFT JOIN refunds r ON r.payment = p.id GROUP BY 1 ORDER BY 1;

-- idle_customers
SELECT country, count(*) FROM customers c
WHERE NOT EXISTS (SELECT FROM payments WHERE customer = c.id) GROUP BY 1 ORDER BY 1;

-- disputers
SELECT tier, count(*) FROM customers
WHERE id IN (SELECT customer FROM payments WHERE status = 'disputed') GROUP BY 1 ORDER BY 1;

-- active_customers
SELECT extract(month FROM paid_at), count(DISTINCT customer) FROM payments GROUP BY 1 ORDER BY 1;

-- merchants_per_currency
SELECT currency, count(DISTINCT merchant) FROM payments GROUP BY 1 ORDER BY 1;

-- percentiles
SELECT currency, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM payments
GROUP BY 1 ORDER BY 1;

-- risk_bands
SELECT width_bucket(risk, 0, 1, 10), count(*) FILTER (WHERE status = 'failed'),
       sum(CASE WHEN amount > 500 THEN amount ELSE 0 END)
FROM payments GROUP BY 1 ORDER BY 1;

-- text_search
SELECT count(*) FROM payments WHERE reference LIKE '%abc%';

-- rollup
SELECT currency, status, sum(amount) FROM payments GROUP BY ROLLUP (1, 2) ORDER BY 1, 2;

-- top_per_merchant
SELECT count(*), sum(amount)
FROM (SELECT amount, row_number() OVER (PARTITION BY merchant ORDER BY amount DESC, id) AS place
      FROM payments) ranked
WHERE place <= 3;

-- rapid_repeats
SELECT count(*)
FROM (SELECT paid_at - lag(paid_at) OVER (PARTITION BY customer ORDER BY paid_at) AS gap
      FROM payments) gaps
WHERE gap < interval '1 hour';

-- moving_average
SELECT day, avg(total) OVER (ORDER BY day ROWS 6 PRECEDING)
FROM (SELECT paid_at::date AS day, sum(amount) AS total FROM payments GROUP BY 1) days ORDER BY 1;

-- last_payment
SELECT sum(amount)
FROM (SELECT DISTINCT ON (customer) amount FROM payments ORDER BY customer, paid_at DESC) latest;

-- above_own_average
SELECT count(*) FROM payments p
WHERE status = 'disputed'
  AND amount > 2 * (SELECT avg(amount) FROM payments q WHERE q.customer = p.customer);

-- churned
SELECT count(*)
FROM (SELECT customer FROM payments WHERE paid_at < '2024-04-01'
      EXCEPT SELECT customer FROM payments WHERE paid_at >= '2024-08-01') gone;

-- merchant_groups
WITH RECURSIVE family AS (
    SELECT id, id AS root FROM merchants WHERE parent IS NULL
    UNION ALL SELECT m.id, f.root FROM merchants m JOIN family f ON m.parent = f.id)
SELECT root, sum(amount) FROM family JOIN payments ON merchant = family.id GROUP BY 1 ORDER BY 1;
