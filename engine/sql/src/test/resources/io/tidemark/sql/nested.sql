select j, raw, j::text, raw::jsonb, j::json from doc
select '{"bb": 1, "a": 2, "c": {"z": [], "y": {}}, "a": 3, "": 0, "\n": -0, "é": 1.10E2}'::jsonb, '[-0.0, 1e-3, 0e5, "\/\ud83d\ude00\u001f"]'::jsonb
select ''::jsonb
select '{"a": 1,}'::jsonb
select '[1 2]'::json
select '01'::jsonb
select '1.'::jsonb
select 'nul'::jsonb
select '"a'::jsonb
select '"\x"'::jsonb
select '"\ud83d"'::jsonb
select '"\u0000"'::jsonb
select '{} x'::jsonb
select j -> 'buyer', j -> 'buyer' ->> 'name', j -> 'lines' -> 0, j -> 'lines' -> -1 ->> 'price', j ->> 'gift', j -> 'gift', j -> 0, j -> 'gift' -> 0 from doc
select raw -> 'b', raw ->> 'b', raw -> 'a', raw -> 1, raw ->> 0, raw #> '{a,1}', raw #>> '{}' from doc
select j #> '{lines,1,opts,0}', j #>> '{lines,-1,sku}', j #> '{}', j #>> '{buyer,NULL}', j #> '{lines,x}', j['buyer']['id'], j['lines'][0] from doc
select jsonb_extract_path(j, 'buyer', 'id'), jsonb_extract_path_text(j, 'lines', '0', 'sku'), json_extract_path_text(raw, 'a') from doc
select jsonb_typeof(j -> 'gift'), jsonb_typeof(j -> 'lines'), json_typeof(raw), jsonb_array_length(j -> 'lines') from doc
select jsonb_array_length(j) from doc
select (j -> 'buyer' -> 'id')::int, (j -> 'buyer' ->> 'id')::bigint, (j #> '{lines,0,price}')::numeric(6, 1), (j #> '{lines,0,price}')::float8, (j #> '{lines,0,price}')::smallint from doc
select (j -> 'gift')::boolean from doc where id = 1
select (j -> 'gift')::boolean from doc
select (j -> 'buyer')::int from doc
select j::date from doc
select id, j @> '{"lines": [{"sku": "a"}]}', j @> '{"buyer": {"id": 7.0}}', '{"gift": true}' <@ j, j @> '{}', j @> '[]', j @> '{"lines": [{"opts": [null]}]}' from doc
select '[1, [2, 3]]'::jsonb @> '1', '[1, [2, 3]]'::jsonb @> '[2]', '[1, [2, 3]]'::jsonb @> '[[3], 1, 1]', '1'::jsonb @> '[1]', '"a"'::jsonb @> '"a"', '{"a": [1]}'::jsonb @> '{"a": 1}'
select j ? 'gift', j ?| array['x', 'gift'], j ?& '{gift,lines,NULL}', jsonb_exists(j, 'x'), '["a", 1]'::jsonb ? 'a', '["a", 1]'::jsonb ? '1', '"a"'::jsonb ? 'a' from doc
select j || '{"gift": 1, "z": 2}', j -> 'lines' || '3', j - 'lines', j - '{lines,buyer}'::text[], (j -> 'lines') - 0, (j -> 'lines') - -5, j #- '{lines,0,sku}', jsonb_strip_nulls(j) from doc
select '1'::jsonb || '"a"', '["a", "b", "a"]'::jsonb - 'a', 'x' || (j ->> 'gift') from doc
select '1'::jsonb - 'a'
select jsonb_set(j, '{buyer,x}', '[1]'), jsonb_set(j, '{lines,9}', '0'), jsonb_set(j, '{lines,-9}', '0'), jsonb_set(j, '{lines,0,qty}', '9'), jsonb_set(j, '{a}', '1', false), jsonb_set(j, '{a,b}', '1') from doc
select jsonb_set(j, '{lines,x}', '1') from doc
select to_jsonb(id), to_jsonb(name), to_jsonb(ok), to_jsonb(at), to_jsonb(weight), to_json(tag), to_json(at::timestamp), to_json(at::date), to_json(array[id, 2]), to_jsonb('nan'::float8), to_jsonb(1e20::float8), to_json(interval '1 day') from item
select jsonb_build_object('id', id, 'j', j -> 'buyer', 'tags', tags, 'r', raw, 1, null), json_build_object('a', id, 'b', n), jsonb_build_array(id, 'x', null), json_build_array(), jsonb_build_object(), array_to_json(tags) from doc
select jsonb_build_object(null, 1)
select jsonb_build_object('a')
select x::jsonb from (values ('null'), ('[]'), ('{}'), ('"b"'), ('"aa"'), ('2'), ('10'), ('-1.5'), ('true'), ('false'), ('[3]'), ('[[]]'), ('[1, 2]'), ('{"b": 1}'), ('{"aa": 0}'), ('{"a": 1, "b": 1}')) v (x) order by 1
select x::jsonb from (values ('null'), ('[]'), ('{"a": [1, "x"]}'), ('"b"'), ('2')) v (x) order by 1 desc
select count(*), count(distinct x::jsonb), '{"a": 1.0}'::jsonb = '{"a": 1}', '[1]'::jsonb < '[1, 0]' from (values ('[1.0]'), ('[1]'), ('[1e0]'), ('["1"]')) v (x)
select raw = raw from doc
select j -> 'gift', count(*) from doc group by 1
select a.id, b.id from doc a join doc b on a.j #> '{lines,0,sku}' = b.j #> '{lines,0,sku}'
select (select j from doc where id = a) from t
select tags @> '{red}', tags <@ array['red', 'x'], tags && '{red,NULL}', tags @> '{}', tags @> '{NULL}', n && array[2], 'red' = any(tags), cardinality(n), n[2] from doc
select n || 4, 0 || n, n || n, tags || '{x}', array_append(tags, 'x'), array_prepend(1.5, n), array_cat(n, null), array_position(tags, 'red'), array_position(tags, null), array_remove(n, 2), array_remove(tags, null) from doc
select * from unnest(array[3, 1, 2])
select * from unnest(array['a', 'b'], array[1, 2, 3]) with ordinality as u (x, y, i)
select id, tag from doc, unnest(tags) tag
select id, u.* from doc cross join unnest(n) with ordinality u
select id, x from doc left join unnest(n) x on true
select id, x from doc left join lateral unnest(n) x on x > 1
select id, x from doc join unnest(n) x on x > id
select id, x from doc right join unnest(n) x on true
select id, line ->> 'sku', (line ->> 'qty')::int * (line ->> 'price')::numeric from doc, jsonb_array_elements(j -> 'lines') line
select id, l.value, l.ordinality from doc, lateral jsonb_array_elements_text(j -> 'lines') with ordinality l
select * from doc, jsonb_array_elements(j) e
select id, e.* from doc, jsonb_each(j) e
select id, key, value from doc, jsonb_each_text(j)
select id, k from doc, jsonb_object_keys(j) k
select e.* from doc, json_each(raw) e where id = 1
select e::text from doc, json_array_elements(raw) e where id = 2
select id, l.* from doc, jsonb_to_recordset(j -> 'lines') as l (sku text, qty int, price numeric(6, 2), opts text[], missing jsonb)
select id, l.* from doc left join jsonb_to_recordset(j -> 'lines') l (sku varchar(3), opts jsonb) on true
select id, b.* from doc, jsonb_to_record(j) as b (gift boolean, buyer jsonb)
select * from jsonb_to_recordset('[1]') as (a int)
select * from jsonb_to_recordset('[]') x
select sku, sum(qty) from doc, jsonb_to_recordset(j -> 'lines') l (sku text, qty int) group by sku
select id, o from doc, jsonb_array_elements(j -> 'lines') l, jsonb_array_elements_text(l -> 'opts') o
select id, t.c from doc, unnest(n) x join t on t.a = x
select id, s.* from doc, lateral (select id + 1 as a, j ->> 'gift' as g) s
select id, s.* from doc left join lateral (select id + 1 as a) s on true
select id, s.* from doc left join lateral (select 1 as one, x from unnest(n) x) s on true
select id, s.* from doc left join lateral (select x from unnest(n) x where x > 2) s on true
select id, s.* from doc, lateral (select count(*), max(x) from unnest(n) x) s
select id, s.* from doc left join lateral (select b from t where a = id order by b desc limit 1) s on true
select id, s.* from doc, lateral (select b from t where a <= id) s
select id, (select sum((l ->> 'qty')::int) from jsonb_array_elements(j -> 'lines') l) from doc
select id, case when jsonb_typeof(j -> 'buyer') = 'object' then (select count(*) from jsonb_each(j -> 'buyer')) end from doc
select id, (select count(*) from jsonb_each(j -> 'buyer')) from doc
select id from doc where exists (select from jsonb_array_elements(j -> 'lines') l where l ->> 'sku' = 'b')
select a from t where a in (select unnest(n) from doc)
select * from unnest((select n from doc where id = 1))
select unnest(array[2, 1]) order by 1
select id, unnest(n), unnest(tags) from doc
select id, jsonb_array_elements(j -> 'lines') ->> 'sku' from doc
select id, jsonb_object_keys(jsonb_array_elements(j -> 'lines')) from doc
select unnest(tags) as tag, count(*) from doc group by 1
select count(*), unnest(array[max(id), min(id)]) from doc
select distinct unnest(n) from doc order by 1 limit 2
select sum(unnest(n)) from doc
select case when true then unnest(n) end from doc
select * from unnest(1)
select '{"q":1,"p":2,"o":3,"n":4,"m":5,"l":6,"k":7,"j":8,"i":9,"h":0,"g":1,"f":2,"e":3,"d":4,"c":5,"\tb":6,"ab":{"z":1,"y":2,"z":3},"\u0071":7,"\"":8}'::jsonb
