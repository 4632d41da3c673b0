select x, y, x + y, x - y, x * y, x < y, x = y, least(x, y) from (values ('nan'::numeric), ('inf'), ('-Infinity'), (0), (-2.5), (1e30)) a (x), (values ('nan'::numeric), ('inf'), ('-Infinity'), (0), (-2.5), (1e30)) b (y)
select x, y, x / y, x % y, div(x, y) from (values ('nan'::numeric), ('inf'), ('-Infinity'), (0), (-2.5), (1e30)) a (x), (values ('nan'::numeric), ('inf'), ('-Infinity'), (0), (-2.5), (1e30)) b (y) where y <> 0
select 'nan'::numeric / 0, 'nan'::numeric % 0, sqrt('inf'::numeric), sqrt('nan'::numeric), 'nan'::numeric(4, 2), 'nan'::float8::numeric, '-inf'::real::numeric
select 'inf'::numeric / 0
select sqrt('-inf'::numeric)
select 'inf'::numeric(4, 2)
select '-nan'::numeric
select 'nan'::numeric::int
select x, -x, +x, abs(x), sign(x), round(x), round(x, 1), ceil(x), x::float8, x::text, to_jsonb(x), array[x] from (values ('nan'::numeric), ('inf'), ('-Infinity'), (0), (-2.5), (1e30)) a (x) order by 1
select sum(x), avg(x), min(x), max(x), count(distinct x), sum(x) filter (where x > 0 and x <> 'nan') from (values ('nan'::numeric), ('inf'), ('-Infinity'), (0), (-2.5), (1e30)) a (x)
select t, t::date, t::timestamp, t::date::timestamptz, isfinite(t), isfinite(t::date), t + interval '1 mon 1 day', t::date + 1, t::date - interval '1 hour', to_json(t) from (values ('infinity'::timestamptz), ('-infinity'), ('2030-01-31 10:30Z')) v (t) order by 1
select date_trunc('hour', t), date_trunc('month', t), date_trunc('day', t, 'Asia/Kolkata'), date_trunc('hour', t, 'Asia/Kolkata'), date_bin('5 minutes', t, '2000-01-01'), t at time zone 'Asia/Kolkata', to_char(t, 'YYYY') from (values ('infinity'::timestamptz), ('-infinity'), ('2030-01-31 10:30Z')) v (t)
select extract(epoch from t), extract(year from t), extract(month from t), extract(dow from t::date), date_part('century', t), date_part('day', t::date) from (values ('infinity'::timestamptz), ('-infinity'), ('2030-01-31 10:30Z')) v (t)
select t - '2030-01-01Z' from (values ('infinity'::timestamptz), ('-infinity'), ('2030-01-31 10:30Z')) v (t)
select t::date - date '2030-01-01' from (values ('infinity'::timestamptz), ('-infinity'), ('2030-01-31 10:30Z')) v (t)
select min(t), max(t::date), count(*) filter (where t > date '2031-01-01'), to_timestamp('inf'::float8) from (values ('infinity'::timestamptz), ('-infinity'), ('2030-01-31 10:30Z')) v (t)
