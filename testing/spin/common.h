#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, member) ((set) >> (member) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

/* Asserts through a hidden variable, so that a counterexample names the promise that it breaks. */
#define PROMISE(name, condition) name = (condition); assert(name)
