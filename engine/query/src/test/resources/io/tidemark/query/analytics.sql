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
select id, array_agg(k) over w, string_agg(g, '-') over w, array_agg(ts) filter (where k > 8) over w from m window w as (order by id rows between 2 preceding and 1 following exclude current row)
select sum(cardinality(a)) from (select array_agg(k) over (order by id) a from many where id < 3000) r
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

select to_timestamp('2027-03-04 05:06:07.089', 'YYYY-MM-DD HH24:MI:SS.MS'), to_timestamp('20270304050607', 'YYYYMMDDHH24MISS'), to_timestamp('2027-03-04 05:06:07.000012', 'yyyy-mm-dd hh24:mi:ss.us')
select to_timestamp('2027-03-04T05:06:07Z', 'YYYY-MM-DD"T"HH24:MI:SS"Z"'), to_timestamp('2027-03-04 05:06 -03:30', 'YYYY-MM-DD HH24:MI TZH:TZM'), to_timestamp('2027-03-04 05:06:07+02', 'YYYY-MM-DD HH24:MI:SSTZH')
select to_timestamp('4 march 27 12:30 am', 'DD Month YY HH12:MI AM'), to_timestamp('Thu, 4th MAR 99 1:2 PM', 'Dy, DDth Mon YY HH:MI PM'), to_timestamp('1.5', 'SS.US'), to_timestamp('', 'YYYY')
select to_timestamp('  2027    JUN', 'YYYY MON'), to_timestamp('2027/6/1', 'YYYY-MM-DD HH24:MI'), to_timestamp('2027JUN', 'YYYY///MON'), to_timestamp('2027-06-01 junk', 'YYYY-MM-DD'), to_timestamp('2027y6m', 'YYYY"y"FMMM"m"')
select to_date('2027-03-04', 'YYYY-MM-DD'), to_date('04/03/2027', 'DD/MM/YYYY'), to_date('2027-60', 'YYYY-DDD'), to_date('2027-09-4', 'IYYY-IW-ID'), to_date('202701', 'IYYYIW'), to_date('44 BC', 'YYYY BC'), to_date('2027-2', 'YYYY-Q'), to_date(null, 'YYYY')
select id, to_timestamp(to_char(ts, 'DD Mon YYYY HH12:MI:SS PM'), 'DD Mon YYYY HH12:MI:SS PM') = ts, to_date(to_char(d, 'YYMMDD'), 'YYMMDD') from m
select to_date('2027-02-30', 'YYYY-MM-DD')
select to_date('2027-13-01', 'YYYY-MM-DD')
select to_date('2027-xx', 'YYYY-MM')
select to_date('20271', 'YYYYMMDD')
select to_date('2027 Foo', 'YYYY Mon')
select to_date('2027 2028', 'YYYY YYYY')
select to_date('2027 3 4', 'YYYY IW DD')
select to_date('99999999999', 'YYYY')
select to_timestamp('13:00', 'HH:MI')
select to_timestamp('24:00', 'HH24:MI')
select to_timestamp('1:61', 'HH24:MI')
select to_timestamp('2027/JUN', 'YYYYMON')
select to_timestamp('1 +16', 'HH24 TZH')

select format('%s|%5s|%-5s|%%|%I|%I|%L|%L|%s', 1.50, 'é', true, 'user', 'a "b"', 'it''s \', null, null), format('%2$s %1$s %s', 'a', 'b'), format('%*s|%*s', 3, 'a', -3, 'b'), format(null), format('plain')
select format('%s at %s: %L', g, ts, array[k, id]) from m
select format('%s %s', 1)
select format('%d', 1)
select format('%I', null)
select format('100%')
select quote_ident('a'), quote_ident('A'), quote_ident('table'), quote_ident('name'), quote_ident(''), quote_literal('a''b'), quote_literal(42), quote_nullable(null), quote_nullable(true)
select parse_ident('a.B'), parse_ident(' "A.""b" . é$1 '), parse_ident('f.g(x)', false), (parse_ident('public."T"'))[2]
select parse_ident('a.')
select parse_ident('1a')
select parse_ident('a b')
select parse_ident('""')
select string_to_array('a,b,,c', ','), string_to_array('', ','), string_to_array('ab', ''), string_to_array('aé', null), string_to_array('a--*--b', '--', '*'), string_to_array(null, ','), array_lower(array[1], 1), array_lower('{}'::int[], 1)

select count(*), sum(n), min(n), max(n) from generate_series(-5, 300000, 7) n
select count(*), sum(n) from generate_series(2147483647, 2147000000, -3) n
select count(*), max(n) from generate_series(9223372036854770000, 9223372036854775807) n
select generate_series(9223372036854775805, 9223372036854775807, 2), generate_series(1.5, 3)
select id, n from m, generate_series(id, k) n
select id, n from m left join lateral generate_series(k, id, -2) n on true
select * from generate_series(1, null) n
select * from generate_series(1, (select max(k) from m), 3) with ordinality
select * from generate_series(1, 5000, 0)
select * from generate_series(timestamp '2027-01-31', '2027-06-01', '1 month') t
select * from generate_series(date '2027-01-01', date '2027-01-03', interval '12 hours') t
select * from generate_series('2027-01-03'::timestamptz, '2027-01-01', '-1 day') t(day)
select t, count(id) from generate_series((select date_trunc('day', min(ts)) from m), (select max(ts) from m), '1 day') t left join m on date_trunc('day', ts) = t group by t
select generate_series(min(d), max(d), interval '1 week')::date as week from m
select * from generate_series(timestamp '2027-01-01', '2027-01-02', '0')
select * from generate_series('a'::text, 'b')
select s[i] from generate_series(1, 2) i, string_to_array('a,b', ',') s
select id, part from m, upper(g) part

select id, (k, n) = (3, 1), (k, g) <> (3, 'a'), row(k, g, id) < row(5, 'b', 30), (k, g) >= (5, 'b'), (k, g) is not distinct from (null, 'b'), (k, g) not in ((1, 'a'), (2, null)) from m
select (k, g) = (1, 'a', 2) from m
select id, width_bucket(n, 0.5, 3, 4), width_bucket(n, 3, 0, 6), width_bucket(f, 1, 4, 3), width_bucket(k, 10, 0, 5) from m
select width_bucket(1, 2, 2, 3)
select pg_size_pretty(10239::int8), pg_size_pretty(10240::int8), pg_size_pretty(10485247::int8), pg_size_pretty(10485248::int8), pg_size_pretty(-123456789012::int8), pg_size_pretty(sum(big)::numeric / 1000000 - sum(big) % 1000000 / 1000000 + 0) is null, pg_typeof(sum(k))::text from m
select substring('order-123-x' from '[0-9]+'), substring('a@b.c', '@(.*)\.'), substring('abc' from 'x'), substring('ab' from 'a(x)?')
select sum(id * (a + 2 * b + 3 * c + 5 * d)) from (select id, ntile(97) over (order by nullif(k, 7) desc, id) a, ntile(97) over (order by nullif(k - 500, 7) / 3.0::float8 nulls first, id desc) b, ntile(97) over (order by (k - 500)::numeric(9, 2) desc nulls last, id) c, ntile(97) over (partition by id % 2 = 0 order by (k - 500) * 18000000000000000, id) d from many) r
