package locktable

// listPosition is the position of an element in an unordered list, from which it is removed in constant time.
type listPosition[T any] struct {
	list  *[]T
	index int
}

func (p *listPosition[T]) getListPosition() *listPosition[T] { return p }

type listElement[T any] interface{ getListPosition() *listPosition[T] }

// link appends element to list.
func link[T listElement[T]](element T, list *[]T) {
	*element.getListPosition() = listPosition[T]{list: list, index: len(*list)}
	*list = append(*list, element)
}

// unlink removes element from its list, and leaves its position unchanged.
func unlink[T listElement[T]](element T) {
	position := element.getListPosition()
	elements := *position.list
	last := len(elements) - 1
	if position.index != last {
		elements[last].getListPosition().index = position.index
		elements[position.index] = elements[last]
	}
	var zero T
	elements[last] = zero
	*position.list = elements[:last]
}
