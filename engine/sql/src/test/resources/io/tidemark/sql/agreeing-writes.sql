-- One statement a line, run in order. Each fails as in PostgreSQL, or leaves the table w the same.
create table w (id bigint primary key, n numeric(5, 2), s varchar(3) null, at timestamptz)
insert into w values (1, 1.256, 'abc', '2026-01-01'), (2, '2', 34, default)
insert into w (s, id) values ('x', 3.5)
insert into w values (5)
insert into w (id, n) select a + 10, '1.5' from v
insert into w (id) (select 20)
insert into w (id, n) values (21, (select max(d) from u))
insert into w (id) with x as (select 22 as n) select n from x
insert into w values (6, 1, 'abcd')
insert into w values (6, 1000)
insert into w values (6, true)
insert into w values ('x')
insert into w values (1, 1, 'a', null, 1)
insert into w (id, n) values (1)
insert into w (id, id) values (1, 1)
insert into w (nosuch) values (1)
insert into w values (7), (8, 1)
update w set n = n * 2.001, s = default where id in (1, 2)
update w as x set id = x.id + 100, n = id where x.s = 'x'
update w set n = 1, n = 2
update w set nosuch = 1
update w set n = s
update w set n = sum(n)
delete from w x where x.id > 11 and n is not null
delete from w where id
delete from w
create table bad (a int, a int)
create table bad (a int primary key, b int, primary key (b))
create table bad (a int, primary key (b))
create table bad (a int null not null)
create table bad (a nosuch)
create materialized view bad as select 1 as a, 2 as a
create materialized view bad (a, b) as select 1
