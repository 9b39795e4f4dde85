SELECT o_totalprice, o_orderstatus, o_orderdate FROM orders WHERE o_orderkey = 4711;
SELECT c_mktsegment, extract(month FROM o_orderdate) AS m, count(*) AS n,
  sum(o_totalprice) / nullif(count(o_clerk), 0) AS mean,
  sum(CASE WHEN o_orderstatus = 'F' THEN o_totalprice ELSE 0 END) AS settled
FROM orders JOIN customer ON c_custkey = o_custkey
WHERE o_orderkey BETWEEN 1000 AND 90000 AND coalesce(c_acctbal, 0) >= 0
GROUP BY c_mktsegment, extract(month FROM o_orderdate) ORDER BY 1, 2;
