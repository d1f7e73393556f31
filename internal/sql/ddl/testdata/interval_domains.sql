CREATE DOMAIN whole_days AS interval day
    CREATE DOMAIN
CREATE DOMAIN day_list AS whole_days[]
    CREATE DOMAIN
CREATE DOMAIN plain_list AS interval day[]
    CREATE DOMAIN
CREATE TABLE holds (days whole_days, list whole_days[] DEFAULT '{4}')
    CREATE TABLE
CREATE FUNCTION format_list(whole_days[]) RETURNS text RETURN $1::text
    CREATE FUNCTION
CREATE FUNCTION format_all(VARIADIC whole_days[]) RETURNS text RETURN $1::text
    CREATE FUNCTION
CREATE FUNCTION format_days(days whole_days DEFAULT '3') RETURNS text RETURN $1::text
    CREATE FUNCTION
SELECT '{5}'::whole_days[], '{{5},{6}}'::day_list, '{5}'::plain_list, '{5}'::interval day[]
    {"5 days"}|{{"5 days"},{"6 days"}}|{00:00:00}|{00:00:00}
SELECT '{5}'::text::whole_days[], '{5}'::varchar::day_list, '5'::text::whole_days, '{5}'::text[]::whole_days[]
    {"5 days"}|{"5 days"}|00:00:00|{00:00:00}
SELECT ARRAY['5']::whole_days[], ARRAY['5'::text]::whole_days[], ARRAY['5']::day_list
    {"5 days"}|{00:00:00}|{"5 days"}
SELECT ARRAY['5'::whole_days, '6'], coalesce(NULL::whole_days, '6'), greatest('0'::whole_days, '6')
    {"5 days",00:00:06}|00:00:06|00:00:06
SELECT array_append('{5}'::whole_days[], '6'), array_prepend('6', '{5}'::whole_days[]), array_cat('{5}'::whole_days[], '{6}')
    {"5 days","6 days"}|{"6 days","5 days"}|{"5 days","6 days"}
SELECT array_append('{5}'::whole_days[], '6'::interval), array_append('{5}', '6'::whole_days), array_append('{5}'::day_list, '6')
    {"5 days",00:00:06}|{"5 days","6 days"}|{"5 days","6 days"}
SELECT array_position('{5}'::whole_days[], '5'), array_remove('{5,6}'::whole_days[], '5'), array_replace('{5}'::whole_days[], '5', '7')
    1|{"6 days"}|{"7 days"}
SELECT array_replace('{5}'::whole_days[], '5 days'::interval, '7'), array_append('{5}'::interval day[], '7')
    {00:00:07}|{00:00:00,00:00:07}
SELECT '{5}'::whole_days[] || '{6}', '{6}' || '{5}'::whole_days[], '{5}'::whole_days[] = '{5}', '{5}'::whole_days[] @> '{5}', '{5}'::whole_days[] && '{5}'
    {"5 days","6 days"}|{"6 days","5 days"}|t|t|t
SELECT '5'::whole_days = '5', '5'::whole_days = ANY ('{5}'), '5' = ANY ('{5}'::whole_days[]), '5'::whole_days IN ('5', '6'), nullif('5'::whole_days, '5')
    f|f|f|f|5 days
SELECT coalesce(NULL::whole_days[], '{5}'), CASE WHEN false THEN '{1}'::whole_days[] ELSE '{5}' END, ARRAY['{1}'::whole_days[], '{5}']
    {"5 days"}|{"5 days"}|{{"1 day"},{"5 days"}}
SELECT '{5}'::whole_days[] IN ('{5}', '{6}'), nullif('{5}'::whole_days[], '{5}'), '{5}'::whole_days[] IS DISTINCT FROM '{5}'
    t|null|f
SELECT '{5}'::whole_days[] UNION ALL SELECT '{6}'
    {"5 days"}
    {"6 days"}
SELECT lag('5'::whole_days, 1, '6') OVER ()
    6 days
SELECT format_list('{5}'), format_all('5', '6'), format_all(VARIADIC '{5}'), format_days('5' COLLATE "C"), format_days()
    {"5 days"}|{"5 days","6 days"}|{"5 days"}|5 days|3 days
INSERT INTO holds VALUES ('5', '{5}'), ('6', DEFAULT) RETURNING *
    5 days|{"5 days"}
    6 days|{"4 days"}
SELECT count(*) FROM holds WHERE list = '{5}'
    1
SELECT '(5,{6})'::holds, ROW('5', '{6}')::holds
    ("5 days","{""6 days""}")|("5 days","{""6 days""}")
CREATE VIEW labels AS SELECT format_list('{5}'), array_append('{5}'::whole_days[], '6'), format_days('5' COLLATE "C")
    CREATE VIEW
TABLE labels
    {"5 days"}|{"5 days","6 days"}|5 days
