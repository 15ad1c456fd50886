-- either_party
SELECT count(*), max(placed_at) FROM orders WHERE buyer = 150001 OR seller = 6666;

-- json_groups
SELECT detail->>'device', count(*), sum((detail->>'score')::int) FROM events GROUP BY 1 ORDER BY 1;

-- json_contains
SELECT count(*) FROM events WHERE detail @> '{"device": "tablet", "geo": {"zone": 2}}';

-- json_path
SELECT detail#>>'{geo,zone}', round(avg(millis), 2) FROM events WHERE kind = 'cart' GROUP BY 1 ORDER BY 1;

-- wide_frame
SELECT max(recent)
FROM (SELECT sum(millis) OVER (ORDER BY id ROWS 2000 PRECEDING) AS recent FROM events) w;

-- hourly_burst
SELECT max(burst)
FROM (SELECT count(*) OVER (PARTITION BY seller ORDER BY placed_at
                            RANGE interval '1 day' PRECEDING) AS burst FROM orders) w;

-- running_share
SELECT count(*)
FROM (SELECT sum(quantity) OVER (PARTITION BY product ORDER BY order_id, line) AS so_far,
             sum(quantity) OVER (PARTITION BY product) AS total FROM order_lines) w
WHERE 2 * so_far > total;

-- sessions
SELECT count(*) FILTER (WHERE gap IS NULL OR gap > interval '30 minutes')
FROM (SELECT at - lag(at) OVER (PARTITION BY visitor ORDER BY at) AS gap FROM events) g;

-- brand_revenue
SELECT brand, sum(price * quantity * (1 - discount))
FROM order_lines l JOIN products p ON p.id = l.product JOIN orders o ON o.id = l.order_id
WHERE state = 'delivered' AND placed_at >= '2024-04-01' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- city_brands
SELECT city, brand, count(*)
FROM users u JOIN orders o ON o.buyer = u.id JOIN order_lines l ON l.order_id = o.id
JOIN products p ON p.id = l.product WHERE 't3' = ANY (tags) GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- bought_together
SELECT a.product, b.product, count(*)
FROM order_lines a JOIN order_lines b ON b.order_id = a.order_id AND b.product > a.product
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- funnel
SELECT count(DISTINCT visitor), count(DISTINCT visitor) FILTER (WHERE kind = 'cart'),
       count(DISTINCT visitor) FILTER (WHERE kind = 'purchase') FROM events;

-- two_distincts
SELECT state, count(DISTINCT buyer), count(DISTINCT seller) FROM orders GROUP BY 1 ORDER BY 1;

-- latency
SELECT percentile_cont(ARRAY[0.5, 0.9, 0.99]) WITHIN GROUP (ORDER BY millis) FROM events;

-- url_sections
SELECT split_part(url, '/', 3), count(*), max(millis) FROM events GROUP BY 1 ORDER BY 1;

-- top_urls
SELECT url, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- pattern
SELECT count(*) FROM events WHERE url ~ '/item/[0-9]*77\?ref=[1-4]$';

-- mail_hosts
SELECT lower(substring(email FROM position('@' IN email) + 1)), count(*) FROM users
WHERE email ILIKE 'person1%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- tag_counts
SELECT tag, count(*) FROM users, unnest(tags) tag GROUP BY 1 ORDER BY 1;

-- never_sold
SELECT count(*) FROM products WHERE id NOT IN (SELECT product FROM order_lines WHERE quantity > 9);

-- latest_three
SELECT count(*), sum(e.millis)
FROM users u, LATERAL (SELECT millis FROM events WHERE visitor = u.id ORDER BY at DESC LIMIT 3) e
WHERE u.city = 'city 2';

-- cohorts
SELECT to_char(signed_up, 'YYYY-MM'), to_char(placed_at, 'Q'), count(DISTINCT buyer)
FROM users u JOIN orders o ON o.buyer = u.id GROUP BY 1, 2 ORDER BY 1, 2;

-- shipping_times
SELECT extract(dow FROM placed_at AT TIME ZONE 'Europe/Paris'), avg(shipped_at - placed_at),
       round(stddev(extract(epoch FROM shipped_at - placed_at)))
FROM orders GROUP BY 1 ORDER BY 1;

-- order_lists
SELECT max(length(list))
FROM (SELECT string_agg(id::text, ',' ORDER BY placed_at, id) AS list FROM orders GROUP BY buyer) l;

-- big_spenders
WITH spent AS (
    SELECT buyer, sum(quantity) AS units FROM orders o JOIN order_lines l ON l.order_id = o.id GROUP BY 1)
SELECT count(*), min(units) FROM spent WHERE units > (SELECT 10 * avg(units) FROM spent);

-- everyone_seen
SELECT count(*) FROM (SELECT visitor FROM events WHERE kind = 'cart' UNION SELECT buyer FROM orders) u;

-- deep_page
SELECT id, url FROM events ORDER BY millis DESC, id LIMIT 20 OFFSET 500000;

-- lost_orders
SELECT o.id, u.email, (SELECT sum(quantity) FROM order_lines WHERE order_id = o.id)
FROM orders o LEFT JOIN users u ON u.id = o.buyer WHERE state = 'lost' ORDER BY o.id;

-- referral_depth
WITH RECURSIVE chain AS (
    SELECT id, 0 AS depth FROM users WHERE referrer IS NULL
    UNION ALL SELECT u.id, depth + 1 FROM users u JOIN chain c ON u.referrer = c.id)
SELECT depth, count(*) FROM chain GROUP BY 1 ORDER BY 1;

-- days_side_by_side
SELECT count(*), sum(coalesce(views, 0) - coalesce(placed, 0))
FROM (SELECT at::date AS day, count(*) AS views FROM events GROUP BY 1) e
FULL JOIN (SELECT placed_at::date AS day, count(*) AS placed FROM orders GROUP BY 1) o USING (day);
