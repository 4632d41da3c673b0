-- Queries whose rows, in any order, or whose error codes must be PostgreSQL's. One on each line.
select id, lag(k) over w, lead(g, 2, 'none') over w, lag(k, k - 3, 0.5) over w, lead(n, null) over w from m window w as (partition by g order by id)
select id, ntile(4) over w, ntile(100) over w, ntile(null) over w, row_number() over w, dense_rank() over w, percent_rank() over w from m window w as (partition by g order by id)
select k, rank() over w, dense_rank() over w, percent_rank() over w, sum(k) over w from m window w as (order by k desc)
select id, sum(k) over (), sum(k) over (a order by id), avg(f) over (b rows 2 preceding), count(*) over b from m window a as (partition by g), b as (a order by id desc)
select g, sum(n), sum(sum(n)) over (order by g), round(100 * sum(n) / sum(sum(n)) over (), 1), lag(count(*)) over (order by g) from m group by g
select date_trunc('day', ts) as day, sum(k) - lag(sum(k)) over (order by date_trunc('day', ts)) as change from m group by 1
select * from (select id, g, sum(k) over (partition by g order by id) as run from m) r where g = 'a' and id > 20 and run > 0
select * from (select id, row_number() over w as place, lag(id) over w from m window w as (partition by g order by id)) r where place <= 2
select id, (select max(s) from (select sum(x.k + m.k) over (order by x.id) as s from m x where x.g = m.g) r) from m
select id, lag(k, (select 2)) over (order by id), sum((select max(k) from bag)) over (order by id) from m
select distinct g, first_value(id) over (partition by g order by id desc) from m
select id from m order by lag(k) over (order by id), id limit 5
select k, count(*) over (order by k), sum(k) over (order by k rows between 1 preceding and current row) from bag
select sum(k) over (), lag(k) over () from m where id < 0
select id, max(k) over (order by ts range between '1 month' preceding and '1 day' following), sum(k) over (order by span range '2 days' preceding) from m
select id, sum(k) over (order by k range 9223372036854775807 preceding), sum(k) over (order by id rows between current row and 9223372036854775 following) from m
select sum(a), sum(b), sum(c), sum(d) from (select sum(k) over (order by id rows 5000 preceding) a, min(k) over (order by id desc rows 30 preceding) b, lead(id, 1500) over (partition by k % 3 order by k, id) c, count(*) over (order by k groups 2 preceding) d from many) r
with c as (select id, lag(id) over (order by k) as before from m) select count(*) from c a join c b using (id) where a.before is distinct from b.before
select ntile(0) over () from m
select nth_value(k, 0) over () from m
select sum(k) over (order by id rows -1 preceding) from m
select sum(k) over (order by id rows null preceding) from m
select sum(k) over (order by ts range '-1 day' preceding) from m
select sum(k) over (order by id rows k preceding) from m
select sum(k) over (order by id, k range 1 preceding) from m
select sum(k) over (order by g range 1 preceding) from m
select sum(k) over (groups 1 preceding) from m
select sum(k) over (rows between current row and 1 preceding) from m
select sum(k) over (rows 1 following) from m
select sum(k) over nowhere from m
select sum(k) over (w partition by k) from m window w as (partition by g)
select sum(sum(k) over ()) over () from m
select sum(k) over () from m group by g
select 1 from m where lag(k) over () > 0
select lag(k) from m
select lag(k, 1.5) over () from m

select stddev(k), stddev_pop(n), stddev_samp(big), variance(k), var_pop(big), var_samp(n) filter (where k > 3) from m
select g, k, stddev(n), var_pop(n), stddev(id * 0) from m group by g, k
select * from spread
select stddev(k), var_pop(f), corr(k, f) from m where id < 0
select g, round(stddev(f)::numeric, 10), round(var_pop(f::real)::numeric, 10), round(variance(f + 1e9)::numeric, 5) from m group by g
select g, round(corr(k, f)::numeric, 10), round(covar_pop(n, k)::numeric, 10), round(covar_samp(f, n)::numeric, 10), round(regr_slope(f, k)::numeric, 10), round(regr_intercept(f, k)::numeric, 10) from m group by g
select stddev(x), var_pop(x) from (values (1::float8), ('NaN'), (2)) v(x)
select stddev(x), var_pop(x) from (values ('Infinity'::float8)) v(x)
select stddev(g) from m

select percentile_cont(0.5) within group (order by k), percentile_cont(0.95) within group (order by f desc), percentile_disc(0.25) within group (order by ts), mode() within group (order by k) from m
select g, count(*), percentile_cont(array[0, 0.33, null, 1]) within group (order by n), percentile_disc(array[0, 0.5, 1]) within group (order by d), mode() within group (order by k desc) from m group by g
select k % 2, percentile_cont(0.37) within group (order by span), percentile_disc(0.9) within group (order by g) filter (where id > 30), mode() within group (order by k > 4) from m group by 1
select k, percentile_disc(k / 10.0) within group (order by id) from m group by k having percentile_cont(0.5) within group (order by f) > 2
select percentile_cont(0.5) within group (order by k), mode() within group (order by g), count(*) from m where id < 0
select percentile_cont(null::float8) within group (order by k), percentile_cont(0.5) within group (order by k), mode() within group (order by k) from bag
select id, (select percentile_cont(0.5) within group (order by x.k) from m x where x.g = m.g) from m
select k % 7, percentile_cont(0.99) within group (order by id), mode() within group (order by k) from many group by 1
select percentile_cont(1.5) within group (order by k) from m
select percentile_cont(0.5) within group (order by g) from m
select percentile_cont(f) within group (order by k) from m
select percentile_cont(0.5) within group (order by k) over () from m
