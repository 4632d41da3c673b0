// The part of PostgreSQL's grammar that Tidemark runs, and its streaming statements.
// Tokens come from io.tidemark.sql.syntax.Lexer, which folds words to lower case. The generated
// lexer is not used. UnsupportedSyntax names the valid PostgreSQL that this grammar leaves out.
grammar Sql;

tokens { NAME, QUOTED_NAME, STRING, NUMBER, PARAMETER, OPERATOR, STRAY }

script: statement? (';' statement?)* EOF;

statement: query | definition | write | copy | session | explain | subscribe | showCreate | declare
  | lock | prepare;

lock: 'lock' 'table'? 'only'? qualifiedName (',' 'only'? qualifiedName)* 'in' 'access' 'share' 'mode' 'nowait'?;
prepare: 'prepare' name ('(' type (',' type)* ')')? 'as' (query | write);

declare: 'declare' name 'insensitive'? ('no' 'scroll')? 'cursor' ((hold='with' | 'without') 'hold')? 'for' query;

showCreate
  : 'show' 'create' ((kind='source' | kind='table' | kind='materialized' 'view' | kind='view'
      | kind='index' | kind='sink') qualifiedName
      | 'function' signature | kind=('schema' | 'role' | 'user' | 'backup') name)
  ;

subscribe
  : 'subscribe' 'to'? (qualifiedName | '(' query ')')
      ('after' after=NUMBER)? ('pin' 'every' every=STRING)?
  ;

explain: 'explain' (analyzes=('analyze' | 'analyse')? query | 'materialized' 'view' qualifiedName | definition);

// Definitions

definition
  : 'create' 'source' ifNotExists? qualifiedName tableElements withOptions?       # createSource
  | 'create' 'source' ifNotExists? qualifiedName withOptions                      # createBareSource
  | 'create' 'table' ifNotExists? table=qualifiedName 'from' 'source' source=qualifiedName
      '(' reference=name (upstreamSchema=label '.')? upstreamName=label ')'   # createSourceTable
  | 'create' 'table' ifNotExists? qualifiedName tableElements withOptions?        # createTable
  | 'create' 'table' ifNotExists? qualifiedName nameList? 'as' query
      ('with' empty='no'? 'data')?                                            # createTableAs
  | 'create' ('or' replace='replace')? 'materialized' 'view' ifNotExists? qualifiedName
      nameList? withOptions? 'as' query
      (emit='emit' 'on' 'window' 'close')? ('with' 'data')?                       # createView
  | 'create' ('or' replace='replace')? 'view' qualifiedName
        nameList? withOptions? 'as' query                                           # createPlainView
  | 'create' ('or' replace='replace')? 'function' qualifiedName
      functionDefinition withOptions?                                         # createFunction
  | 'drop' 'function' ('if' exists='exists')? signature (',' signature)*
      (cascade='cascade' | 'restrict')?                                       # dropFunctions
    | 'create' 'index' 'concurrently'? (ifNotExists? index=name)? 'on' qualifiedName
        ('using' method=name)? '(' indexKey (',' indexKey)* ')'
        withOptions? ('where' expression)?                                          # createIndex
    | 'drop' (kind='source' | kind='table' | kind='materialized' 'view' | kind='view'
        | kind='sink' | kind='index' 'concurrently'?) ('if' exists='exists')?
        qualifiedName (',' qualifiedName)* (cascade='cascade' | 'restrict')?    # drop
  | 'alter' 'source' qualifiedName (pause='pause' | 'resume' withOptions?)    # alterSource
  | 'alter' 'source' qualifiedName 'resume' 'archive'                         # resumeArchive
  | 'alter' 'source' qualifiedName 'set' '(' option (',' option)* ')'         # reconnectSource
  | 'alter' 'materialized' 'view' qualifiedName 'resume'                      # resumeView
  | 'alter' 'materialized' 'view' ('if' exists='exists')? qualifiedName
      ('set' '(' option (',' option)* ')' | 'reset' '(' label ')')            # alterView
  | 'alter' (kind='source' | kind='materialized' 'view' | kind='view' | kind='index' | kind='sink')
      qualifiedName 'accept' 'state'                                          # acceptState
  | 'alter' 'cluster' 'accept' 'state'                                        # acceptAllState
  | 'create' 'sink' ifNotExists? sink=qualifiedName 'from' input=qualifiedName withOptions? # createSink
  | 'alter' 'sink' qualifiedName
      (verb='pause' | verb='resume' | verb='set' '(' option (',' option)* ')') # alterSink
  | 'create' 'backup' ifNotExists? name withOptions?                          # createBackup
  | 'alter' 'backup' name
      (verb='pause' | verb='resume' | verb='set' '(' option (',' option)* ')') # alterBackup
  | 'drop' 'backup' ('if' exists='exists')? name                              # dropBackup
  | 'alter' 'cluster' 'finalize' 'upgrade'                                    # finalizeUpgrade
  | 'alter' 'cluster' 'reset' 'time'                                          # resetTime
  | 'alter' (kind='source' | kind='table' | kind='materialized' 'view' | kind='view' | kind='index'
      | kind='sink')
      ('if' exists='exists')? 'only'? qualifiedName 'rename' 'to' name        # rename
  | 'alter' (kind='source' | kind='table') ('if' exists='exists')? 'only'? qualifiedName
      addColumn (',' addColumn)*                                              # addColumns
  | 'alter' 'table' 'only'? qualifiedName 'add' ('constraint' name)? 'primary' 'key' nameList # addKey
  | 'alter' (kind='source' | kind='table') ('if' exists='exists')? 'only'? qualifiedName
      newType (',' newType)*                                                  # widenColumns
  | accessChange                                                              # changeAccess
  ;

accessChange
  : verb=('create' | 'alter') word=('user' | 'role') role 'with'? userOption* # defineUser
  | 'alter' ('user' | 'role') role
      ('set' variable ('to' | '=') optionValue (',' optionValue)* | 'reset' (variable | 'all')) # setForUser
  | 'drop' word=('user' | 'role') ('if' exists='exists')? roles               # dropUser
  | (verb='grant' granted 'to' | verb='revoke' granted 'from') roles
      ('cascade' | 'restrict')?                                               # changeRights
  | 'alter' 'default' 'privileges' defaultsScope*
      (verb='grant' privileges 'on' of=('tables' | 'schemas') 'to'
      | verb='revoke' privileges 'on' of=('tables' | 'schemas') 'from') roles
      ('cascade' | 'restrict')?                                               # changeDefaults
  | 'alter' ((kind='source' | kind='table' | kind='materialized' 'view' | kind='view' | kind='index'
      | kind='sink') ('if' exists='exists')? 'only'? qualifiedName | 'function' signature)
      ('owner' 'to' role | 'set' 'schema' name)                               # move
  | 'reassign' 'owned' 'by' roles 'to' role                                   # reassignOwned
  | 'drop' 'owned' 'by' roles (cascade='cascade' | 'restrict')?               # dropOwned
  | 'create' 'schema' ifNotExists? (name ('authorization' role)? | 'authorization' role) # createSchema
  | 'alter' 'schema' name ('rename' 'to' name | 'owner' 'to' role)            # alterSchema
  | 'drop' 'schema' ('if' exists='exists')? name (',' name)*
      (cascade='cascade' | 'restrict')?                                       # dropSchemas
  | 'comment' 'on' ((kind='source' | kind='table' | kind='materialized' 'view' | kind='view'
      | kind='index' | column='column') qualifiedName | 'function' signature | 'schema' name)
      'is' (STRING | 'null')                                                  # comment
  ;

functionDefinition: parameters 'returns' type functionOption* ('return' expression)?;
signature: qualifiedName parameters?;
parameters: '(' (parameter (',' parameter)*)? ')';
parameter: 'in'? (type | name type) (('default' | '=') expression)?;

functionOption
  : 'language' language=(NAME | STRING)
  | 'as' body=STRING
  | (strict='strict' | (strict='returns' 'null' | 'called') 'on' 'null' 'input')
  | ('immutable' | 'stable' | 'volatile' | 'parallel' NAME | 'security' 'invoker')
  ;

granted: privileges 'on' grantTarget | name (',' name)*;
privileges: all='all' 'privileges'? | privilege (',' privilege)*;
privilege: ('select' | 'references' | 'create' | name) nameList?;
role: name | 'current_user' | 'current_role' | login='session_user';
roles: role (',' role)*;
defaultsScope: 'for' ('role' | 'user') roles | 'in' 'schema' name (',' name)*;

grantTarget
  : (all='all' 'tables' 'in')? schema='schema' name (',' name)*
  | database='database' name
  | 'table'? qualifiedName (',' qualifiedName)*
  ;

userOption: NAME STRING? | inside='in'? 'role' roles;
ifNotExists: 'if' 'not' 'exists';
indexKey: (name | expression) ('asc' | descending='desc')? ('nulls' nulls=('first' | 'last'))?;
tableElements: '(' (tableElement (',' tableElement)*)? ')';
tableElement: ('constraint' name)? 'primary' 'key' nameList | watermark | columnDefinition;
watermark: 'watermark' 'for' name 'as' expression;
columnDefinition: name type columnConstraint*;
addColumn: 'add' 'column'? ifNotExists? columnDefinition;
newType: 'alter' 'column'? name ('set' 'data')? word=NAME type;

columnConstraint
  : ('constraint' name)? (primaryKey='primary' 'key' | not='not'? 'null' | 'default' expression)
  ;

withOptions: 'with' '(' option (',' option)* ')';
option: label ('.' label)* '=' optionValue;
optionValue: STRING | sign=('-' | '+')? NUMBER | label;

// Writes

write
  : ('with' commonTable (',' commonTable)*)? 'insert' 'into' qualifiedName ('as' name)? nameList?
      (query | 'default' 'values') onConflict? returning?                     # insert
  | 'truncate' 'table'? 'only'? qualifiedName (',' 'only'? qualifiedName)*
      (('restart' | 'continue') 'identity')? ('cascade' | 'restrict')?        # truncate
  | 'update' qualifiedName ('as'? name)?
      'set' assignment (',' assignment)* ('where' expression)? returning?     # update
  | 'delete' 'from' qualifiedName ('as'? name)? ('where' expression)? returning? # delete
  ;

returning: 'returning' target (',' target)*;
assignment: name '=' cell | nameList '=' 'row'? row;

onConflict
  : 'on' 'conflict' (nameList ('where' expression)? | 'on' 'constraint' name)?
      'do' ('nothing' | 'update' 'set' assignment (',' assignment)* ('where' where=expression)?)
  ;

copy
  : 'copy' (binary='binary'? qualifiedName nameList? | '(' (query | subscribe) ')')
      direction=('from' | 'to') ('stdin' | 'stdout' | program='program'? STRING)
      'with'? ('(' copyOption (',' copyOption)* ')' | legacyCopyOption*)
  ;

copyOption: label ('='? optionValue | star='*' | nameList)?;

legacyCopyOption
  : key=('binary' | 'csv' | 'header')
  | key=('delimiter' | 'null' | 'quote' | 'escape' | 'encoding') 'as'? STRING
  ;

// Sessions

session
  : ('begin' transactionWord? | 'start' 'transaction') transactionModes?      # begin
  | ('commit' | 'end') transactionWord?                                       # commit
  | ('rollback' | 'abort') transactionWord?                                   # rollback
  | 'set' 'session' 'characteristics' 'as' 'transaction' transactionModes     # setDefaultModes
  | 'set' 'transaction' transactionModes                                      # setModes
  | 'set' ('session' | local='local')? timeZone
      'interval' STRING (first=intervalUnit ('to' last=intervalUnit)?)?       # setZoneInterval
  | 'set' ('session' | local='local')?
      (timeZone | variable ('to' | '=')) optionValue (',' optionValue)*       # set
  | 'set' ('session' | local='local')? (word='role' (name | STRING) | word='schema' STRING) # setByWord
  | 'set' ('session' | local='local')? 'session' 'authorization' (name | STRING | 'default') # setUser
  | verb=('reset' | 'show') 'session' 'authorization'                         # sessionUser
  | 'reset' (variable | timeZone | all='all')                                 # reset
  | 'show' (variable | timeZone | all='all' | 'transaction' 'isolation' level='level') # show
  | 'deallocate' 'prepare'? (name | 'all')                                    # deallocate
  | 'execute' name ('(' argument (',' argument)* ')')?                        # execute
  | 'discard' 'all'                                                           # discard
  | ('savepoint' | release='release' 'savepoint'?) name                       # savepoint
  | ('fetch' | move='move') ('next' | 'forward'? (NUMBER | all='all')?) ('from' | 'in')? name # fetch
  | 'close' (name | 'all')                                                    # close
  | 'unlisten' '*'                                                            # unlisten
  ;

argument: STRING | '-'? NUMBER | 'true' | 'false' | absent='null';
transactionWord: 'work' | 'transaction';
transactionModes: transactionMode (','? transactionMode)*;

transactionMode
  : 'isolation' 'level' isolationLevel
  | 'read' access=('only' | 'write')
  | 'not'? 'deferrable'
  ;

isolationLevel: 'serializable' | 'repeatable' 'read' | 'read' ('committed' | 'uncommitted');
timeZone: 'time' 'zone';
variable: name ('.' name)*;

// Queries

query: ('with' recursive='recursive'? commonTable (',' commonTable)*)? setExpression orderBy? (limit offset? | offset limit?)?;

commonTable: name nameList? 'as' ('not'? 'materialized')? '(' query ')';

setExpression
  : select                                                                    # selectTerm
  | 'values' row (',' row)*                                                   # valuesTerm
  | 'table' qualifiedName                                                     # tableTerm
  | '(' query ')'                                                             # nestedTerm
  | setExpression operator='intersect' (all='all' | 'distinct')? setExpression # setOperation
  | setExpression operator=('union' | 'except') (all='all' | 'distinct')? setExpression # setOperation
  ;

row: '(' cell (',' cell)* ')';

// A constant is an expression too. Matching it first keeps the tree of a long INSERT small.
cell: 'default' | constant | expression;

select
  : 'select' ('all' | distinct='distinct' ('on' '(' distinctOn=expressions ')')?)?
      (target (',' target)*)?
      ('from' from (',' from)*)?
      ('where' where=expression)?
      groupBy?
      ('having' having=expression)?
      ('window' namedWindow (',' namedWindow)*)?
  ;

groupBy: 'group' 'by' ('all' | distinct='distinct')? groupItem (',' groupItem)*;

groupItem
  : kind=('rollup' | 'cube') '(' groupKeys (',' groupKeys)* ')'
  | 'grouping' kind='sets' '(' groupItem (',' groupItem)* ')'
  | groupKeys
  ;

groupKeys: '(' (expression (',' expression)+)? ')' | expression;

target: (qualifiedName '.')? '*' | expression ('as' label | bareLabel)?;

from: fromPrimary join*;

join
  : cross='cross' 'join' fromPrimary
  | natural='natural' joinKind? 'join' fromPrimary
  | asof='asof'? joinKind? 'join' from ('on' expression | 'using' nameList ('as' usingAlias=name)?)
  ;

joinKind: side='inner' | side=('left' | 'right' | 'full') 'outer'?;

// ASOF is not reserved, so a word is an alias only if it can be nothing else.
fromPrimary
  : 'only'? qualifiedName alias??                                             # namedTable
  | lateral='lateral'? '(' query ')' alias??                                  # derivedTable
  | '(' from ')' alias??                                                      # nestedJoin
  | 'lateral'? functionName '(' expressions? ')' ('with' ordinality='ordinality')?
      (alias | ('as'? name | 'as') '(' columnDefinition (',' columnDefinition)* ')')?? # tableFunction
  ;

alias: 'as'? name nameList?;
orderBy: 'order' 'by' sortKey (',' sortKey)*;
sortKey: expression ('asc' | descending='desc')? ('nulls' nulls=('first' | 'last'))?;

limit
  : 'limit' ('all' | expression)
  | fetch='fetch' ('first' | 'next') primary? ('row' | 'rows') 'only'
  ;

offset: 'offset' expression ('row' | 'rows')?;

// Expressions, from the loosest binding to the tightest

expressions: expression (',' expression)*;
expression: conjunction ('or' conjunction)*;
conjunction: predicate ('and' predicate)*;

predicate
  : value                                                                     # plain
  | predicate not='not'? 'between' (symmetric='symmetric' | 'asymmetric')? value 'and' value # between
  | predicate not='not'? 'in' '(' (query | expressions) ')'                   # in
  | predicate not='not'? operator=('like' | 'ilike') value ('escape' value)?  # like
  | predicate comparator predicate                                            # comparison
  | predicate comparator quantifier=('any' | 'some' | 'all') '(' (query | expression) ')' # quantified
  | predicate 'is' not='not'? 'distinct' 'from' predicate                     # isDistinct
  | predicate ('is' not='not'? test=('null' | 'true' | 'false' | 'unknown')
      | test=('isnull' | 'notnull'))                                          # is
  | 'not' predicate                                                           # not
  ;

comparator: '=' | '<>' | '<' | '<=' | '>' | '>=';

value
  : primary                                                                   # atom
  | value '::' type                                                           # typecast
  | operator=('+' | '-') value                                                # prefix
  | value 'collate' qualifiedName                                             # collate
  | value 'at' 'time' 'zone' value                                            # atTimeZone
  | value operator='^' value                                                  # infix
  | value operator=('*' | '/' | '%') value                                    # infix
  | value operator=('+' | '-') value                                          # infix
  | operator=OPERATOR value                                                   # prefix
  | value operator=OPERATOR value                                             # infix
  ;

primary
  : constant                                                                  # literal
  | primary '[' expression ']'                                                # subscript
  | 'interval' STRING intervalUnit?                                           # intervalLiteral
  | typeName STRING                                                           # typedLiteral
  | '(' query ')'                                                             # scalarSubquery
  | '(' expressions ')' ('.' field=label)?                                    # parenthesized
  | 'exists' '(' query ')'                                                    # exists
  | 'case' operand=expression? when+ ('else' otherwise=expression)? 'end'     # case
  | 'cast' '(' expression 'as' type ')'                                       # castCall
  | 'array' '[' expressions? ']'                                              # array
  | 'array' '(' query ')'                                                     # arraySubquery
  | 'extract' '(' (name | STRING) 'from' expression ')'                       # extract
  | 'position' '(' value 'in' value ')'                                       # position
  | 'substring' '(' text=expression
      ('from' first=expression ('for' count=expression)?
      | 'for' count=expression ('from' first=expression)?) ')'                # substring
  | 'trim' '(' side=('both' | 'leading' | 'trailing')?
      (characters=expression? 'from')? expressions ')'                        # trim
  | functionName '(' (star='*' | ('all' | distinct='distinct')? expressions orderBy?)? ')'
      withinGroup? ('filter' '(' 'where' filter=expression ')')? window?                   # call
  | keyword=('current_timestamp' | 'localtime' | 'localtimestamp') modifiers? # sessionValue
  | keyword=('current_date' | 'current_user' | 'user'
      | 'current_role' | 'session_user' | 'current_catalog' | 'current_schema') # sessionValue
  | qualifiedName '.' '*'                                                     # wholeRow
  | qualifiedName                                                             # column
  ;

constant: STRING | NUMBER | PARAMETER | 'true' | 'false' | 'null';
when: 'when' expression 'then' expression;
withinGroup: 'within' 'group' '(' orderBy ')';
window: 'over' (name | windowDefinition);
namedWindow: name 'as' windowDefinition;
windowDefinition: '(' name?? ('partition' 'by' expressions)? orderBy? frame? ')';

frame
  : unit=('rows' | 'range' | 'groups') ('between' frameBound 'and' frameBound | frameBound)
      ('exclude' (excluded='current' 'row' | excluded=('group' | 'ties') | 'no' 'others'))?
  ;

frameBound: 'current' 'row' | ('unbounded' | value) side=('preceding' | 'following');
intervalUnit: 'year' | 'month' | 'day' | 'hour' | 'minute' | 'second';

type: (typeName | ('pg_catalog' '.')? name modifiers?) (dimensions+='[' NUMBER? ']')* array='array'?;

// The types whose names are several words, and those that may come before a string.
typeName
  : word='double' 'precision'
  | word=('character' | 'char') varying='varying'? modifiers?
  | word=('timestamp' | 'time') modifiers? (zone=('with' | 'without') 'time' 'zone')?
  | word=('numeric' | 'decimal' | 'varchar') modifiers?
  | word=NAME
  ;

modifiers: '(' modifier (',' modifier)* ')';
modifier: '-'? NUMBER;

// Names

qualifiedName: name ('.' label)*;
nameList: '(' name (',' name)* ')';
functionName: qualifiedName | 'left' | 'right' | 'current_schema';
name: bareLabel | intervalUnit | 'char' | 'character' | 'filter' | 'over' | 'precision' | 'varying' | 'without';
label: name | reserved;

bareLabel
  : NAME | QUOTED_NAME | 'backup' | 'cluster' | 'finalize' | 'upgrade'
  | 'abort' | 'accept' | 'state' | 'alter' | 'at' | 'begin' | 'between' | 'by' | 'cascade'
  | 'characteristics' | 'commit' | 'committed' | 'copy' | 'csv' | 'data' | 'deallocate' | 'decimal'
  | 'delete' | 'delimiter' | 'discard' | 'double' | 'drop' | 'encoding' | 'escape' | 'exists'
  | 'explain'
    | 'extract' | 'first' | 'header' | 'if' | 'index'
    | 'insert' | 'interval' | 'isolation' | 'key' | 'last'
  | 'level' | 'local' | 'materialized' | 'next' | 'nulls' | 'numeric' | 'partition' | 'pause'
  | 'pg_catalog' | 'position' | 'prepare' | 'program' | 'quote' | 'read' | 'repeatable' | 'replace'
  | 'reset' | 'restrict' | 'resume' | 'role' | 'rollback' | 'row' | 'rows' | 'serializable' | 'session'
  | 'after' | 'every' | 'pin' | 'subscribe' | 'close' | 'recursive' | 'release' | 'savepoint' | 'unlisten'
  | 'ordinality' | 'within' | 'watermark' | 'sink' | 'emit' | 'archive'
  | 'set' | 'show' | 'source' | 'start' | 'stdin' | 'stdout' | 'substring' | 'time' | 'timestamp'
  | 'transaction' | 'trim' | 'uncommitted' | 'unknown' | 'update' | 'values' | 'varchar' | 'view'
  | 'work' | 'write' | 'zone' | 'add' | 'rename'
  | 'conflict' | 'continue' | 'identity' | 'nothing' | 'restart' | 'truncate'
  | 'database' | 'privileges' | 'revoke' | 'schema' | 'tables'
  | 'current' | 'exclude' | 'following' | 'groups' | 'no' | 'others' | 'preceding' | 'range' | 'ties'
  | 'unbounded' | 'asof'
  | 'called' | 'function' | 'immutable' | 'input' | 'invoker' | 'language' | 'parallel' | 'return'
  | 'returns' | 'security' | 'stable' | 'strict' | 'volatile'
  | 'cube' | 'grouping' | 'rollup' | 'sets'
  | 'owned' | 'owner' | 'reassign' | 'schemas'
  | 'comment' | 'cursor' | 'declare' | 'forward' | 'hold' | 'insensitive' | 'move' | 'scroll'
  | 'access' | 'execute' | 'lock' | 'mode' | 'nowait' | 'share'
  ;

reserved
  : 'all' | 'analyse' | 'analyze' | 'and' | 'any' | 'array' | 'as' | 'asc' | 'asymmetric'
  | 'authorization' | 'binary' | 'both' | 'case' | 'cast' | 'check' | 'collate' | 'collation'
  | 'column' | 'concurrently' | 'constraint' | 'create' | 'cross' | 'current_catalog'
  | 'current_date' | 'current_role' | 'current_schema' | 'current_time' | 'current_timestamp'
  | 'current_user' | 'default' | 'deferrable' | 'desc' | 'distinct' | 'do' | 'else' | 'end'
  | 'except' | 'false' | 'fetch' | 'for' | 'foreign' | 'freeze' | 'from' | 'full' | 'grant' | 'group'
  | 'having' | 'ilike' | 'in' | 'initially' | 'inner' | 'intersect' | 'into' | 'is' | 'isnull'
  | 'join' | 'lateral' | 'leading' | 'left' | 'like' | 'limit' | 'localtime' | 'localtimestamp'
  | 'natural' | 'not' | 'notnull' | 'null' | 'offset' | 'on' | 'only' | 'or' | 'order' | 'outer'
  | 'overlaps' | 'placing' | 'primary' | 'references' | 'returning' | 'right' | 'select'
  | 'session_user' | 'similar' | 'some' | 'symmetric' | 'table' | 'tablesample' | 'then' | 'to'
  | 'trailing' | 'true' | 'union' | 'unique' | 'user' | 'using' | 'variadic' | 'verbose' | 'when'
  | 'where' | 'window' | 'with'
  ;
