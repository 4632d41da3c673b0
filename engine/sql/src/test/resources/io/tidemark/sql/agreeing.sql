-- One statement a line. Each gives the same names, types and rows as PostgreSQL, or the same error.
-- Lexical rules
select 'it''s', E'a\tb\\\'\x41\101\u00e9', $$a'b$$, $q$a$$b$q$
select 1 /* a /* nested */ comment */ + 1
select 1=-1, 2*-3, 1<-2, 1!=2, 1 - -1, 5-+2
select 1., .5, 1e3, 1.50, 1.5e-2, 007
select 2147483647, 2147483648, -2147483648, -2147483649, 9223372036854775808, -9223372036854775808, -(2147483648)
select 1 as "Mixed ""Case", 2 AS Folded, 3 as select, 4 value, 5 as aaaaaaaaaabbbbbbbbbbccccccccccddddddddddeeeeeeeeeeffffffffffgggggggggg
select 123abc
select 'open
select "open
select 1 /* open
select ""
select 'a' 'b'
select E'\xff'
selec 1
select 1 +
select from where
select a from t where
select * from t order
select (1
select 1 = 1 = true
-- Precedence
select 7 / 2::numeric, 'a' || 1 + 2, 2 + 3 * 4, 2 ^ 3 ^ 2, -2 ^ 2, 10 - 3 - 2, 7 % 4 * 2
select not 1 = 2, not true or true, true or true and false, 1 = 1 is null, not null is null
select 1 between 0 and 2 and false, 1 + 1 between 2 and 2, true = 1 in (1, 2), 'a' || 'b' like 'ab'
select 1 < 2 is true, null is null = true, true = not false, 1 is distinct from 2 and true
select -1::text
select - 2147483648::integer
-- Names of output columns
select a, t.b, a + 1, (c), abs(a), a::text, 1::int8, cast('1' as double precision), true, null, 'x' from t
select case when a > 1 then a end, case when a > 1 then a else b end, case when a > 1 then 1 end::text, coalesce(a, b), nullif(a, b), least(a, b) from t
select count(*), sum(a), (select max(b) from u), (select 1), exists (select 1), array[1, 2] from t
select date '2026-01-02', timestamp with time zone '2026-01-02', interval '1 day', interval '2' hour, numeric(4, 1) '1.25', text 'a'
select extract(year from at), trim(name), trim(leading 'l' from name), position('a' in name), substring(name from 2 for 2), substring(name for 1), substring(name, 2), at at time zone 'UTC' from item
select (array[4, 5])[2], array[]::int[], array['1', '2']::bigint[], '{1,2}'::int array
-- Types
select 1 + 1::int8, 1 + 1.0, 1::int2 + 1::int2, 1 + 1::float4, '1' + 1, 1::float(10), 'abcdef'::varchar(3), 1.256::numeric(5, 2)
select sum(a), sum(b), sum(d), avg(a), avg(b), avg(d), min(d), max(a), count(d) from u
select sum(weight), avg(weight), min(name), max(at), bool_and(ok), bool_or(ok), every(id > 0) from item
select avg(a), sum(a), count(a), count(*), bool_or(a > 0) from nothing
select case a when 1 then 1 when 2 then 2.5 else null end from t
select int4(1.6), text(1), c collate "C" from t
select 'x' + 1
select c + 1 from t
select sum(c) from t
select max(ok) from item
select count(a, b) from t
select nosuch(1)
select 1::nosuch
select true::date
select 1::text(3)
select 1::numeric(0)
select case when a then 1 end from t
select case when true then a else c end from t
select * from t where a
select a and true from t
select array[]
select abs(distinct a) from t
-- Name resolution
select nosuch from t
select t.nosuch from t
select x.a from t
select t.a from t as x
select a from t, u
select * from nosuch
select * from t, t
select *
select public.t.a, T.B from public.t
select x.*, y.d from t as x (p, q), u y where p = y.a
select * from t as x (p, q, r, s)
select * from (select 1)
select a from (select a, a from t) s
select * from t, (select t.a) s
select * from t, u join v on v.a = t.a
table v
select from t
-- Errors are lazy
select case when b <> 0 then a / b end from t
select case when a > 100 then 1 / (a - a) else 0 end from t
select coalesce(1, 1 / 0), case when false then 1 / 0 end
select a from t where b <> 0 and a / b > 0
select 1 / 0
select a / b from t
select count(*) from (select a / b from t) s
-- Predicates
select a between 1 and 2, a not between 1 and b, a between symmetric 2 and 1 from t
select a in (1, 2), a not in (1, null), a in (b, 3), a in (2), a in (1, 2.5), c in ('x', 'y') from t
select a = any (array[1, 3]), a <> all ('{1,2}'), a < some (array[2, null]) from t
select name like 'l%', name not like '_e%', name ilike 'LAMP', name like 'a!_b' escape '!' from item
select ok is true, ok is not true, ok is false, ok is unknown, ok isnull, ok notnull, ok is not null from item
select a is distinct from b, a is not distinct from b from t
select * from t where a = -1 or a > 2 or c = 'y' or b between 3 and 4 or a in (-5, 2)
select * from item where at >= '2026-02-01' and name = 'desk' and weight = 20 and id = '2'
select * from t where a = 'x'
select a = 1 from t group by a = 1
select a = 2147483647 + 1 from t
select a = -2147483648 - 1 from t
select a = - 1::text from t
-- Grouping
select a, count(*), count(b), count(distinct b), sum(b) filter (where c = 'x'), avg(distinct b) from t group by a
select a + 1, (a + 1) * 2 from t group by a + 1
select a + 1 as k, min(c) from t group by k
select b as a, count(*) from t group by a
select c, 'k', count(*) from t group by 1, 2
select a from t group by a, a, t.a having count(*) > 1 and a > 1
select 1 from t having count(*) > 100
select 1 from nothing having true
select count(*) from t having false
select count(*) from nothing group by a
select count(*) from t where false
select * from (select count(*) as n from t) s where false
select id, name, count(*) from item group by id
select name, id from item group by name
select a, b from t group by a
select a, count(*) from t
select a from t group by a having b > 1
select a from t group by a order by b
select a from t where count(*) > 1
select sum(count(*)) from t
select count(*) from t group by 1
select a from t group by 2
select a from t group by 'a'
select distinct a, c from t
select distinct a + b, 'k' from t
select distinct count(*) from t group by a
-- Order
select a, b from t order by a desc, b nulls first
select a as b, b as a from t order by a, b desc nulls last
select c from t order by a + b desc, c limit 3 offset 1
select a, b from t order by 2, 1 offset 2 rows fetch first 2 rows only
select a from t order by a fetch first row only
select a from t order by a limit all offset null
select a from t order by a limit 0
select a from t order by a limit 1.6
select a from t order by a offset 5
select a from t group by a order by sum(b) desc, a
(select c from t) order by a, b
select distinct a + 1 from t order by a + 1
select distinct 'k' from t order by 1
select distinct a from t order by b
select a, b as a from t order by a
select a from t order by 3
select a from t order by -1
select a from t order by 'a'
select a from t limit -1
select a from t offset -1
select a from t limit true
(select a from t limit 1) limit 1
select * from (select a from t order by a limit 3) s where a > 1
select distinct on (a) a, b from t order by a, b desc
select distinct on (a % 2, c) b from t order by c, a % 2, b
select distinct on (1) a from t
select distinct on (a) a, b from t order by b
-- Joins
select * from t join u on t.a = u.a and t.b < u.b
select * from t, v, u where t.a = u.a and u.b = v.b
select * from t join u using (a, b)
select * from t natural left join u
select * from t right join u using (a)
select a, t.a, u.a from t full join u using (a) where a > 1
select * from t full join u on t.a = u.a and u.b > 1 where u.d > 0
select * from t left join u on t.a = u.a and t.b = 1 where u.a is null
select * from t left join (select 1 as one, a from u) s using (a)
select * from t left join u join v on u.b = v.b on t.a = u.a
select j.* from (t join v using (a)) as j
select * from v cross join v as w where v.a + 1 = w.a * 2
select * from t join u on t.a is not distinct from u.a
select * from t join u using (c)
select * from t join u using (a, a)
select * from t join u on count(*) > 0
-- Common tables, VALUES and set operations
with x as (select a from t), y (n) as (select a + 1 from x) select * from x join y on a = n
with t as (select a from t where a > 1) select * from t, public.v
with x as (select 1), x as (select 2) select 1
with x as (select nosuch) select 1
select (with x as (select t.a + 1 as n) select n from x) from t
values (1, 'a'), (2.5, null)
select * from (values (1), (2)) as s (n) where n > 1
values (2), (1) order by column1 limit 1
values (1), (1, 2)
values (1), (true)
values ((select max(a) from t)), (2)
select a from t union select b from u
select a, null from t union all select 1.5, d from u union all select '3', 4
select a, b from t intersect select a, b from v
select a from t except select a from u
select a from t intersect all select 3 from u
select a from t except all select a from u
select 1 union select 2 intersect select 3
(select a from t order by a limit 1) union all (select a from u order by a desc limit 2) order by 1
select 'a' union select 'b' order by 1 desc
select * from (select a, 1 as k from t union all select a, 2 from u) s where k = 2 and a > 1
select a from t union select a, b from u
select a from t union select c from t
select from t union select from nothing
-- Subqueries
select (select a from nothing), (select b from u where a = 1), (select ok from item where id = 1), (select tag from item where id = 1)
select (select a from t)
select (select a, b from t)
select (select a from t) from nothing
select case when a > 5 then (select a from u) end from t
select a, (select b from u where u.a = t.a) from t
select a, (select b from u where u.a = t.a) from t where a <> 2
select a, (select count(*) from u where u.a = t.a), (select sum(d) + t.b from u where u.b < t.a) from t
select a, (select b from u where u.a = t.a order by b desc limit 1) from t
select a, (select t.b), (select count(*) from u where t.a is null) from t
select (select max(s.n::text || u.a) from u where u.d = s.n) from (values (1.5::numeric(2, 1))) s (n)
select (select count(*) from u where u.a = t.a having count(*) < 2) from t
select * from t where exists (select 1 from u where u.a = t.a and u.b > t.b)
select * from t where not exists (select * from u where u.a = t.a)
select * from t where exists (select count(*) from u where u.a = t.a)
select * from t where b = 3 or exists (select 1 from u where u.a = t.a)
select * from t where a in (select a from u)
select * from t where a not in (select a from u)
select * from t where a not in (select a from v)
select * from t where a not in (select a from nothing)
select a in (select a from u), a + 1 in (select b from u where u.a = t.a), '1' in (select a from v) from t
select a > all (select a from v), a <= any (select b from u), a = all (select a from nothing) from t
select a, (select count(*) from u where u.a = t.a) from t group by a
select (select count(*) from u where u.a = t.b) from t group by a
select a, sum((select max(b) from u where u.a = t.a)) from t group by a having sum(b) in (select a from v)
select (select max(b) from u where u.a = t.a), count(*) from t group by 1
select * from t where exists (select 1 from u where u.a = t.a and exists (select 1 from v where v.a = t.b and v.b = u.b))
select (select sum(n) from (select a as n from u where a > t.a union all select t.b) s) from t
select * from t join u on t.a = u.a and u.b in (select b from v where v.a = t.a)
select a from t order by (select count(*) from u where u.a = t.a), a
-- Rankings
select * from (select a, b, row_number() over (partition by a order by b desc) as place from t) s where place <= 1
select * from (select a, rank() over (order by a) r from t) s where 4 > r
select * from (select a, dense_rank() over (order by a desc) r from t) s where r = 2 and a > 0
select * from (select a, rank() over (order by a) r from t) s where r between 2 and 4 and a > 1
select * from (select a, rank() over (order by a) r from t) s where r < 0
select * from (select a, rank() over (order by a) r, rank() over (order by b) q from t) s where r <= 2 and q <= 2
select a, rank() over (order by sum(b)), dense_rank() over (partition by a > 1 order by a) + 1 from t group by a
select a from t where row_number() over () = 1
select row_number() from t
select (select max(s.n::text || v.a) from v) from (values (1.0), (1.00), (null)) s (n) order by s.n::text
select (select max(s.n::text || w.n) from (values (1.000)) w (n) where w.n = s.n) from (values (1.0)) s (n)
select n::text from (values (1.0), (1.00)) s (n) where exists (select from v where a = scale(s.n) group by a having count(*) > 0 and a > 1)
select (select max(date '2030-01-31' + a + i) from v) from (values (interval '1 month'), (interval '30 days')) s (i) order by 1
select (select count(*) from v where s.x::text = '-0') from (values (0::float8), ('-0'::float8)) s (x) order by 1
select (select 6 / t.b from t where t.a = s.a and t.c = 'y') from (values (1), (2)) s (a) order by a
select (select sum(6 / t.b) from t where t.a = s.a) from (values (1), (2)) s (a) order by a
select a from t where a / 0 = null
select a from t where null in (a / b) or not null > 1 / b + null
select b from t where a / b is not null group by b having null is not null
select count(*) from t where 1 / b = 1 and null
select scale(round(1.5, 5000)), scale(trunc(a, 20000)), round(('6' || repeat('0', 2100))::numeric, -2101) > 0, round(1e2100, -2101) from v
select a, sum(b * interval '1 month 1 day 1 hour'), avg(b * interval '1 month 1 day 1 hour'), sum(distinct a * interval '1 day') from t group by a
select (select count(*) from t where t.a = s.a and 6 / t.b > 1) from (values (1), (2)) s (a) order by a
select (select count(*) from t where t.a = s.a and 6 / t.b > 1) from (values (1), (3)) s (a) order by a
select (select sum(t.a * 1000000000) from t where t.a = s.a) from (values (1), (2), (7)) s (a) order by a
select (select sum(t.a * 1000000000) from t where t.a = s.a) from (values (1), (3)) s (a) order by a
select (select sum(6 / b) filter (where b <> 0) from t where t.a = s.a) from (values (1), (3)) s (a) order by a
select (select w.x::int from (values (1, '7'), (2, 'x')) w (k, x) where w.k = s.a) from (values (1), (3)) s (a) order by a
select (select w.x::int from (values (1, '7'), (2, 'x')) w (k, x) where w.k = s.a) from (values (1), (2)) s (a) order by a
select (select c from t where t.a = s.a order by 6 / t.b limit 1) from (values (1), (2)) s (a) order by a
select (select c from t where t.a = s.a order by 6 / t.b limit 1) from (values (1), (3)) s (a) order by a
select (select c from t where t.a = s.a and 6 / t.b > 0 order by c desc limit 1) from (values (1), (2)) s (a) order by a
select (select count(*) from (select distinct 6 / b from t where t.a = s.a) d) from (values (1), (2)) s (a) order by a
select (select count(*) from (select distinct 6 / b from t where t.a = s.a) d) from (values (1), (3)) s (a) order by a
select (select count(*) from t join u on t.a = u.a + 0 or t.b = 0 where t.a = s.a and u.b / t.b >= 0) from (values (1), (2)) s (a) order by a
select case when a <> 0 then (select max(u.b / v.a) from u) end from v order by a
select case when a > 9 then (select sum(6 / b) from t) end from v order by a
select case when a > 2 then (select sum(6 / b) from t) end from v order by a
select case when a <> 0 then (select count(*) from u where u.a = 2 / v.a) end from v order by a
select (select count(*) from u where v.a <> 0 and u.a = 2 / v.a) from v order by a
select (select count(*) from u where u.a = 2 / v.a) from v order by a
select case when a <> 0 then 2 / a in (select a from u) end from v order by a
select 2 / a in (select a from u) from v order by a
select case when a > 9 then a in (select 6 / b from t) end from v order by a
select a in (select 6 / b from t) from v order by a
select a from v where a < 3 and b in (select 2 / t.b from t where t.a = v.a) order by a
select a from v where b in (select 2 / t.b from t where t.a = v.a) order by a
select a from v where a < 3 and exists (select from t where t.a = v.a group by t.c having sum(6 / t.b) > 3) order by a
select a from v where exists (select from t where t.a = v.a group by t.c having sum(6 / t.b) > 3) order by a
select a from v where not exists (select from t where t.a = v.a and 6 / t.b > 3) order by a
select (select sum(6 / b) from t) from nothing
select (select (select max(6 / t.b) from t where t.a = v.a) from v where v.a = s.a) from (values (1), (2)) s (a) order by a
select (select (select max(6 / t.b) from t where t.a = v.a) from v where v.a = s.a) from (values (1), (3)) s (a) order by a
select a from v where a < 3 and b = (select max(2 / t.b) - 1 from t where t.a = v.a) order by a
select count(*) from (select a, b from t except all select a, b from v) x
select (select count(*) from (select b from t where t.a = v.a intersect all select b % 2 from u) x) from v order by a
select from t intersect all select from u
select from t except all select from u
select to_char(timestamp '2020-12-27 00:04:05.006007' + g * interval '9 days 7 hours', 'YYYY-MM-DD"T"HH24:MI:SS.US yy IYYY IW ID WW DDD D Q ms HH12 am AM Month|FMMonth mon MON Day|dy FMDD FMHH FMMS FMYYYY T Z é') from generate_series(0, 60) g
select to_char(at, 'YYYYMMDD'), to_char(at::date, 'FMDay, DD Mon'), to_char(at, ''), to_char(timestamp '0044-03-15 BC', 'YYYY YY IYYY') from item
select x at time zone 'Europe/Berlin', x::timestamp at time zone 'america/new_york', timezone('Asia/Kolkata', x) from (select d + g * interval '30 minutes' x from generate_series(0, 16) g, (values (timestamptz '2026-03-08'), ('2026-03-29'), ('2026-10-25'), ('2026-11-01')) s (d)) y
select at at time zone 'Mars/Olympus' from item
select age(x, timestamp '2024-01-31 12:00'), age(timestamp '2023-03-30 01:02:03.5', x) from (select timestamp '2023-01-01' + g * interval '13 days 5 hours' x from generate_series(0, 60) g) y
select regexp_replace(x, '[0-9]+', '<\&>'), regexp_replace(x, 'a|ab', '-', 'gi'), regexp_replace(x, '(\w)(\d)?', '\2\1\\\7\q', 'g'), regexp_replace(x, 'b*', '.', 'g'), regexp_replace(x, '^\s+|\s+$', '', 'g') from (values ('ab12 Abb3'), (''), (' x ')) s (x)
select split_part(x, y, g), btrim(x, y), strpos(x, y), replace(x, y, 'é'), left(x, g), right(x, g), substr(x, g, 3), length(x), upper(x), x like '%' || y || '_%', concat_ws(y, x, null, g) from (values ('ééa,é,,`z{ long enough é,'), ('')) s (x), (values (','), ('é'), (''), ('é,')) t (y), generate_series(-6, 6) g where g <> 0
select b = f, b in (f, 0), f in (b, b + 2), f not in (b, 1, 2), f in (b, 16777217, 3), b in (f::float8, b + 1, null) from (values (16777217::bigint, 16777216::real), (9007199254740992, 0.1)) s (b, f)
select to_date(x, 'YYYY-MM-DD B.C.'), to_date(x, 'YYYY-MM-DD a.d.'), to_timestamp(x, 'YYYY-MM-DD A.D.') < '0001-01-01' from (values ('0044-03-15 B.C.'), ('0044-03-15 a.d.')) s (x)
select x, p, x ~* p, x !~* p, x ~ ('(?i)' || p), regexp_replace(x, p, '-', 'gi') from (values ('É'), ('é'), ('aÉb'), (E'\u212a'), ('K'), ('Z]'), ('s-1')) s (x), (values ('é'), ('k'), ('[à-ü]'), ('[^a-k]'), ('[]z]+'), ('A.B|\x53'), ('[[:lower:]]\W'), ('(?:S)[-x]\d{1,2}'), ('[^^k]')) t (p)
select regexp_replace(x, '\s*', '-', 'g'), regexp_replace(x, '', '-', 'g'), regexp_replace(x, '^|a', '-', 'g') from (values ('a😀'), ('😀😀 b')) s (x)
select j #- '{a}', jsonb_set(j, '{a}', '1', false) from (values ('[]'::jsonb), ('{}'), ('{"a": 2}')) s (j)
select * from jsonb_to_record('{"p": [null, 1], "q": [null, "null"]}') r (p jsonb[], q json[])
select '0'::bigint as k, count(*), (select max(a) from v) from t group by 1
select k, sum(distinct x), avg(distinct x), sum(distinct x) filter (where n > 1), sum(x), count(*), count(distinct n) from (values (1, 1, interval '1 year'), (1, 2, '1 month'), (1, 3, '1 month'), (1, 3, '25 hours'), (2, 1, null), (null, 2, '2 mons 1 day')) s (k, n, x) group by k
select sum(distinct a * interval '1 month'), count(*) from nothing
select b, b in (16777216::real, 0), b in ((select 16777216::real), 0), b::int in (16777216::real, 0), b::int in (b::float8 - 1, 2), 1.1 in (1.1::real, 0) from (values (16777217::bigint), (16777216), (0)) s (b)
select '1' in (2, true) as a, '1' in (2, '1'::text) as b, null in (1, true) as c
-- Grouping sets
select a, c, grouping(a, c), sum(b), count(*), count(distinct b) from t group by rollup (a, c)
select a, b, c, grouping(c, a, b), avg(b) from t group by cube (a, (b, c))
select a, b, c, count(*) from t group by c, grouping sets (a, (a, b), (), rollup (b), a)
select a, b, count(*) from t group by distinct rollup (a, b), rollup (b, a)
select a, count(*), count(coalesce(b, 1)), sum(10 / coalesce(b, 0)) from nothing group by grouping sets (a, (), ())
select a, sum(b) filter (where b <> 1) from t group by cube (a) having grouping(a) = 1 or a > 1
select a + 1 as x, a, count(*) from t group by grouping sets (x, 2) order by grouping(a), 1, 2, 3
select a, grouping(a), rank() over (partition by grouping(a) order by count(*)) from t group by rollup (1)
select * from (select a, count(*) from t group by rollup (a)) s where a is null
select v.a, s.* from v, lateral (select b, count(*) from t where t.a = v.a group by rollup (b)) s
select count(*) from nothing group by ()
select 1 as one from t group by ()
select a, b, grouping(a) from t group by (a, b)
select (a + 1) * 2 as x from t group by all (a + 1) * 2
select id, name from item group by id, rollup (ok)
select id, name from item group by rollup (id)
select grouping(b) from t group by rollup (a)
select grouping(a) from t
select a from t where grouping(a) = 0 group by a
select grouping(a) from t group by a, 1
select sum(grouping(a)) from t group by a
select 1 from t group by cube (a, a, a, a, a, a, a), cube (b, b, b, b, b, b)
select cube, rollup, sets from (values (1, 2, 3)) s (cube, rollup, sets) group by cube, rollup, sets
-- Rows in subqueries
select a, b, (a, b) in (select a, b from u), (a, b) not in (select a, b from v) from t
select * from t where (a, b) not in (select a, b from v)
select * from t where (a, b) not in (select a, b from nothing)
select * from t where (a, b) not in (select a, b from u where a is not null and b is not null)
select * from t where (a, b) in (select a, b from u) or c = 'w'
select * from t where not (a, b) in (select a, b from v)
select * from t where ((a, b) in (select a, b from v)) is null
select * from t where (a + 1, b, 1) not in (select a, b, 1.0 from u where u.b >= t.b)
select a, (a, count(*)) not in (select a, b from u) from t group by a
select (1, null) in (select a, b from v), ('1', 1) not in (select a, b from v), (9, null) in (select a, b from v)
select * from t where row(a, b) in (select a, max(b) from v group by a order by 1 limit 2)
select * from t where (a, b) in (select a from u)
select * from t where (a, c) in (select a, b from u)
-- Subqueries in the ON clause of an outer join
select * from t left join u on u.a in (select 1)
select * from t left join u on u.a = t.a and u.b = (select max(b) from v where v.a = t.a)
select * from t right join u on u.a = t.a and exists (select from v where v.b = u.b) and t.b not in (select b from v where a = 2)
select * from t full join u on u.a = t.a and (t.b > (select min(a) from v) or u.b in (select b from v))
select * from t left join nothing n on n.a = (select a from v where v.b = t.b and v.a > 0)
select * from t left join u on u.a = t.a and t.a = 3 and u.b = (select a from v where v.b = t.b)
select a, (select count(u.a) from v left join u on u.a = (select max(x.a) from v x where x.a <= t.a and x.a <= v.a)) from t
